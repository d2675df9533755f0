# Two first statements deadlocked on one key range

- **Found by:** an independent tester of the fixes to locks (a model).
- **Symptom:** `FOR UPDATE` with `LIMIT 1` got `40P01` beside the same query on over 10,000 rows, although neither transaction had a lock before.
- **Cause:** A listed clause locks its rows and then their range. An unlisted one locks the range, and then waits for the rows.
- **Fix:** A statement that must wait for its range first releases the rows that it has just locked.
- **Not chosen:** Letting it ignore the holder of the range would also let its later row locks ignore that range.
- **Cost:** A later waiter can get those rows first.
- **Test:** `listed_and_unlisted_clauses_on_one_range_do_not_deadlock` in `crates/engine/tests/engine/lock_coverage.rs`.
