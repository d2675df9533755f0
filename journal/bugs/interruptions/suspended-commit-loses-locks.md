# A suspended `COMMIT` lost the locks of its deferred work

- **Found by:** an independent tester of transactions (a model).
- **Symptom:** If the gateway resumed a `COMMIT` over 500 ms after a handoff, it committed an orphan, a duplicate key or a lost update.
- **Cause:** The deferred triggers and checks stayed in effect, but their locks counted as those of an undone step, and expired.
- **Fix:** The deferred work is a phase of its own, which ends like a step. A freeze undoes only the phase that is running.
- **Cost:** None.
- **Test:** `commit_with_deferred_update_is_atomic` in `crates/engine/tests/engine/interruption_points.rs`, and `suspended_commit_keeps_the_locks_of_its_deferred_checks` in `step_effects.rs`.
