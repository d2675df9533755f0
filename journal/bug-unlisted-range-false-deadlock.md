# Large locking clauses deadlock without a common row (open)

- **Found by:** a developer of the engine (a model), by reading, and confirmed by the test.
- **Symptom:** Two transactions each lock one row, and then over 10,000 others by a column that is not the key. One gets `40P01`.
- **Cause:** A row lock has only a rowid, so an unlisted range must assume that it includes that row.
- **Not fixed, and no code was attempted.** Letting one side of such a cycle go ahead would return one row to two `FOR UPDATE` clauses
  whenever they do overlap, which is worse than a retryable error. A sorted list of rowids with each range would be exact for
  tables, at 8 bytes for each row in the freeze of a handoff, and would not help with views.
- **Test:** `known_issue_large_locking_clauses_on_different_rows_do_not_deadlock` in `crates/engine/tests/engine/lock_coverage.rs`.
