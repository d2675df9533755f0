# A suspended write could unlock the rows of a cursor

- **Found by:** the developer who fixed the bugs of suspended commits (a model), by reading.
- **Symptom:** None seen. A write first produces the remaining rows of a cursor on its own connection. After a handoff that its gateway resumed late, those rows had no locks.
- **Cause:** The rows stayed with the cursor, but their locks belonged to the suspended step.
- **Fix:** A step that produces rows of another locking cursor is kept.
- **Cost:** It postpones a handoff while it waits for a lock.
- **Test:** `write_that_has_locked_the_rows_of_a_cursor_postpones_a_freeze` in `crates/engine/tests/engine/step_effects.rs`.
