# A first write got `40001` under `lock`

- **Found by:** an independent tester of histories (a model).
- **Symptom:** A `REPEATABLE READ` transaction that started with an update failed for a conflict, which that mode excludes.
- **Cause:** The statement took its snapshot before it was compiled, and kept it if the database lock needed no wait.
- **Fix:** A first statement takes the head once it has that lock.
- **Cost:** None.
- **Test:** `first_write_under_lock_mode_meets_no_conflict` in `crates/engine/tests/engine/step_effects.rs`.
