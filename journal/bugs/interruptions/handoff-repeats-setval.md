# A handoff repeated `setval`

- **Found by:** an independent tester of interrupts (a model).
- **Symptom:** A statement called `setval` and waited for a lock. After a handoff it assigned the value again, and the sequence repeated the values that other sessions had taken meanwhile.
- **Cause:** Only the request remembered that the assignment had been made.
- **Fix:** `setval` makes its step kept.
- **Rejected:** Moving the record of assignments with the suspended step, which needs a new transfer format.
- **Cost:** A statement that waits for a lock after `setval` postpones a handoff.
- **Test:** `statement_that_has_called_setval_postpones_a_freeze` in `crates/engine/tests/engine/step_effects.rs`.
