# ORDER BY random() FOR UPDATE locked other rows than it returned

- **Found by:** an independent tester of the engine (a model).
- **Symptom:** Two sessions held `FOR UPDATE` on one row.
- **Cause:** A separate execution lists the rows to lock, and it had its own random values and time.
- **Fix:** Both executions share a seed and a time. If they draw different numbers of random bytes, the statement runs
  again and locks its key range.
- **Left:** With `SKIP LOCKED`, a query with random values in both its condition and its order can return fewer rows
  than it locks.
- **Cost:** None for other statements.
- **Test:** `random_choice_locks_the_rows_that_it_returns` in `crates/engine/tests/engine/lock_coverage.rs`.
