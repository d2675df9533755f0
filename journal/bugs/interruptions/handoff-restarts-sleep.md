# A handoff restarted a statement that had slept for long

- **Found by:** an independent tester of histories (a model).
- **Symptom:** `pg_sleep(14)` took 26 s, or ran into its timeout.
- **Cause:** Only CPU time and the number of waits made a step too long to repeat.
- **Fix:** So do 100 ms since its first sleep. A read then finishes on the old node, and a write postpones the handoff.
- **Cost:** A throttled batch job postpones a handoff.
- **Test:** `freeze_does_not_repeat_a_long_sleep` in `crates/engine/tests/engine/step_effects.rs`.
