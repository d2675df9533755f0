# An advisory lock's holder missed the previous holder's commit

- **Found by:** two independent testers of the engine (models).
- **Symptom:** The holder read the old value after a write under `optimistic`, after a write to a temp table, and after
  a read whose result had changed.
- **Cause:** The lock call refreshed only the snapshot of a transaction that had not written, and ignored a refresh that
  failed.
- **Fix:** The writer remembers the LSN at which each key was last released. A lock call with an older snapshot
  validates its transaction, in every phase, and fails with `40001` if a result has changed. The history moves with a
  handoff.
- **Not chosen:** Failing after every changed result would abort readers of a lock that nobody else has held, and would
  validate a writing transaction at each call.
- **Cost:** A transaction that only reads can now get `40001` from a lock call. The history has 1,024 keys, and other
  keys count as released at the newest LSN that it has pruned. Before cluster version 4, every key counts as released at
  a handoff.
- **Test:** `holder_sees_the_previous_holders_commit_or_gets_no_lock` and
  `changed_result_fails_a_lock_call_only_after_another_holder` in `crates/engine/tests/engine/advisory_locks.rs`. One
  case of `lock_advances_a_snapshot_unless_that_changes_a_result` expected the stale value, and now expects the error.
