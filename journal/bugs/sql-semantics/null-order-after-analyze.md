# Statistics changed where NULL sorts

**Found by** an independent tester of SQL (a model).

**Symptom.** After `ANALYZE`, `WHERE a = 1 AND b IN (...) ORDER BY c LIMIT 2` returned other rows, and a `DELETE` on it removed them.

**Cause.** With statistics, SQLite may serve an `IN` by a seek-scan. It still takes the index as sorted for `NULLS LAST`, but omits the
second pass for the NULLs. No test ran `ANALYZE`.

**Fix.** A patch to SQLite removes the seek-scan, which also corrects stored views and triggers.

**Cost.** Such a query scans the rows with that prefix of the index. The planner chose a seek-scan only where it expected few of them.

**Tests.** `tests/postgres/cases/planner.sql`, and `generated_plans_match`, which runs `ANALYZE` for two seeds in three. Its 100 seeds
have 86 mismatches on the released build, from this bug and the other planner bugs. With the patches, 3,000 seeds have none.
