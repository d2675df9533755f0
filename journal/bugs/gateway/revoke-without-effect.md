# `REVOKE ... FROM PUBLIC` silently did nothing

**Found by** a review of the documents (a model).

**Symptom.** The statement succeeded, and a read-only login could still read and call everything.

**Cause.** Tenure has no privileges, and accepts the statement for dumps and migrations. A read-only login is like a member of
`pg_read_all_data`, whose reads no `REVOKE` on a table, sequence or schema restricts in PostgreSQL either. There, revoking
`CONNECT` or `EXECUTE` does restrict it.

**Fix.** A routine's definition stores that `PUBLIC` lacks `EXECUTE`, and an entry of the stored catalog that it lacks `CONNECT`. The
interpreter tests the former at each call, so views and nested calls are covered. No plan, cached or new, reaches a read-only login without the latter.
`proacl` and `datacl` show both, so a dump keeps them. Any other `REVOKE` gets the warning `01006`.

**Rejected.** A warning alone, which was the first attempt and restricted nobody. An error, since `pg_dump` writes `REVOKE ALL ON FUNCTION`.
A test at login, which would wake the database for each login and miss open sessions.

**Cost.** These statements are now schema changes, and fail for a missing routine or schema. A read-only login reads one catalog entry for each schema version.
Before cluster version 6 a writer may be unable to enforce them, so they still only warn.

**Tests.** `crates/engine/tests/engine/privileges.rs`, `revoke_keeps_a_login_from_calling_a_function` and `revoke_warns_that_it_restricts_no_login`.
