# An attempt that would be undone called `setval`

- **Found by:** an independent tester of interrupts (a model).
- **Symptom:** A function restarted a sequence only if its `UPDATE` found a row. A second caller waited for that row, and restarted the sequence too.
- **Cause:** An attempt that finds a changed row goes on with the outdated one, to collect its other locks. Nothing undoes a `setval` of that attempt.
- **Fix:** `setval` ends an attempt that is known to be stale.
- **Cost:** The next attempt can meet further locks.
- **Test:** `stale_attempt_does_not_call_setval` in `crates/engine/tests/engine/step_effects.rs`.
