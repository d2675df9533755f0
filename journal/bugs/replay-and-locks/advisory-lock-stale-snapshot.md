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
- **Why a reader must be able to fail:** The last release promised that a transaction which only reads never fails for a conflict, so this
  cost is a regression. Let a reader see `x = 1`, and a holder then commit `x = 2, y = 2`. If the reader takes the lock and reads `y`, the old
  value is this bug, and the new one shows half of a commit. Only an error is left, and a client can retry that, whereas it cannot notice a
  stale read. PostgreSQL returns the old value under `SERIALIZABLE`, and the new one under `READ COMMITTED`.
- **Open:** The error is unnecessary if the reader never reads what a holder wrote. The writer knows only the LSN of each release, not the
  holder's commits, nor the reader's next query. No fix was attempted (`known_issue_reader_gets_a_lock_whose_previous_holder_wrote_nothing`).
- **Test:** `holder_sees_the_previous_holders_commit_or_gets_no_lock` and
  `changed_result_fails_a_lock_call_only_after_another_holder` in `crates/engine/tests/engine/advisory_locks.rs`. One
  case of `lock_advances_a_snapshot_unless_that_changes_a_result` expected the stale value, and now expects the error.
