# Reading a table with a `nextval` default counted as a write

**How it showed.** `pg_dump` failed with `25006` on a table with a `serial` column outside its primary key. No release had this bug.

**Cause.** SQLite compiles a column's default when it reads the column, so the authorizer saw the call and marked the statement as changing a sequence.

**Fix.** A default calls `tenure_default_nextval`, which the authorizer counts only in a statement that writes rows.

**Test.** `tests/postgres/cases/sequence_options.sql` and the round trips in `tests/postgres/dumps.rs`.
