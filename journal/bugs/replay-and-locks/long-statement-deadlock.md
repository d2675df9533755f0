# A long statement got `40P01` instead of restarting

- **Symptom:** On an overloaded machine, two queries that lock rows in the same order deadlocked over a new row.
- **Cause:** A statement that has used its time slice waits without being undone, so the deadlock could not release the locks of its earlier attempt.
- **Fix:** Such a victim is undone and requests the lock again. It fails only if the deadlock remains.
- **Test:** `ordered_locking_clauses_do_not_deadlock_over_a_new_row` in `crates/engine/tests/engine/lock_queues.rs`, with a time slice of zero.
