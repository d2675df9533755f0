# `DELETE ... USING` fired a view's trigger once for several matches

**Found by** an independent tester of queries (a model).

**Symptom.** Two matching rows gave one call and `DELETE 1`. PostgreSQL gives two.

**Cause.** `USING` became `EXISTS`, which is right only for a table.

**Fix.** A view takes its rows from the join, as it already did beside a volatile call.

**Cost.** A statement inside a trigger in SQLite's syntax still fires once.

**Test.** `tests/postgres/cases/rare_writes.sql`.
