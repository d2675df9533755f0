# `REVOKE ... FROM PUBLIC` silently did nothing

**Found by** a review of the documents (a model).

**Symptom.** The statement succeeded, and a read-only login could still read and call everything.

**Cause.** Tenure has no privileges, and accepts the statement for dumps and migrations. A read-only login is like a member of
`pg_read_all_data`, whose reads no `REVOKE` on a table, sequence or schema restricts in PostgreSQL either. There, revoking
`CONNECT` or `EXECUTE` does restrict it.

**Fix.** Each `REVOKE` gets the warning `01006`, which says what every login can still do. `CONNECT` and `EXECUTE` are still not
enforced.

**Rejected.** An error: `pg_dump` writes `REVOKE ALL ON FUNCTION`, and such dumps load today.

**Cost.** None.

**Tests.** `revoke_warns_that_it_restricts_no_login`.
