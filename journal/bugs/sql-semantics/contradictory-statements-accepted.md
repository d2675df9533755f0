# Statements that PostgreSQL rejects had arbitrary results

**Found by** an independent tester of clients (a model), with PostgreSQL's regression tests.

**Symptom.** A `BEFORE` trigger's condition saw a generated column's new value for only some rows. A function's column definition list had no effect on the types. One of two windows with the same name, and one of two values of a `COPY` option, silently won.

**Cause.** Nothing checked for them.

**Fix.** Each fails with PostgreSQL's SQLSTATE.

**Cost.** Those statements are refused. Existing triggers stay, but their dumps are rejected, as by PostgreSQL.

**Test.** `tests/postgres/cases/invalid_input.sql`.
