# Short statements postponed a handoff on a busy host

- **Found by:** a developer who ran the driver tests on a loaded machine (a model).
- **Symptom:** A pool of 300 sessions that ran only short updates postponed a resize.
- **Cause:** A step was long after 20 ms and 100 progress checks. A millisecond of compilation and one preemption of the
  thread met both conditions.
- **Fix:** The time between two checks counts for at most 200 µs.
- **Cost:** One addition for each check.
- **Test:** `stall_of_the_thread_makes_no_step_long` in `crates/engine/src/handoff/freeze.rs`.
  `pool_of_300_with_session_state_is_resized_without_postponement` failed in 12 of 12 runs before, with four at a time
  on one core.
