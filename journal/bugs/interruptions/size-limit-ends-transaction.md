# A size limit ended a transaction in spite of its savepoint

- **Found by:** an independent tester who followed earlier leads (a model).
- **Symptom:** After `53100` under a savepoint, a transaction that had written a temp table could not commit.
- **Cause:** A failed write of a page, or a failed commit, puts SQLite's pager into a state that only a full rollback ends. That rollback included the temp writes.
- **Fix:** A refused append reaches SQLite as an interrupt, which keeps the pager valid. A failed statement rolls the main database back before its savepoint.
- **Cost:** None.
- **Test:** `size_limit_under_a_savepoint_keeps_earlier_temp_writes` in `crates/engine/tests/engine/step_effects.rs`.
