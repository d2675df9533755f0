# `COPY` into a view counted too few rows

**Found by** an independent tester of queries (a model).

**Symptom.** With an `INSTEAD OF` trigger that stores the row and returns NULL, the tag was `COPY 0`.

**Cause.** The count followed the rule of `INSERT`. PostgreSQL's `COPY` ignores that trigger's result.

**Fix.** Every row of a view counts.

**Cost.** None.

**Test.** `tests/postgres/cases/rare_writes.sql`.
