# Large locking clauses deadlock without a common row (partly fixed)

- **Found by:** a developer of the engine (a model), by reading, and confirmed by the test.
- **Symptom:** Two transactions each lock one row, and then over 10,000 others by a column that is not the key. One gets `40P01`.
- **Cause:** A row lock has only a rowid, so an unlisted range must assume that it includes that row.
- **Fix:** The range of a locking clause keeps its sorted rowids, up to 250,000, and conflicts only with locks on those.
- **Cost:** The query that lists the rows no longer stops at 10,000. Each row takes 8 bytes, and a handoff copies them in its freeze.
- **Open:** Any list has a limit, and a view has no rowids. Letting one side of such a cycle go ahead would return one row to two `FOR UPDATE`
  clauses whenever they do overlap, which is worse than a retryable error.
- **Test:** `large_locking_clauses_on_different_rows_do_not_deadlock` and the two after it in `crates/engine/tests/engine/lock_coverage.rs`.
