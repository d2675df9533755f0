# `pg_lsn` and `xid` were unchecked text

**Found by** an independent tester of clients (a model), with PostgreSQL's regression tests.

**Symptom.** `'10/0'::pg_lsn` sorted before `'9/0'`, and any text was an `xid`.

**Cause.** Both exist only as types of catalog columns, whose values Tenure does not interpret.

**Fix.** A cast to `pg_lsn` gets `0A000`, as does one to `xid` of anything but a canonical decimal number. NULL still has both types.

**Cost.** Those casts.

**Test.** `tests/postgres/cases/invalid_input.sql`.
