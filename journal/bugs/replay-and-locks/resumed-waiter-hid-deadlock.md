# A deadlock after a handoff was not detected

- **Found by:** the interleaving test, before any release.
- **Symptom:** All writers of a database waited for ever.
- **Cause:** Only a new wait searched for a cycle. A resumed statement is still in its queue while it runs again, so the locks that it takes add edges too.
  A deadlock could also have released those locks in the middle of that attempt.
- **Fix:** A resumed statement counts as running, and its return to the queue searches for a cycle.
- **Test:** `resumed_waiter_keeps_its_new_locks_and_finds_the_deadlock_that_they_cause` in `crates/transaction/tests/transaction/lock_schedules.rs`.
