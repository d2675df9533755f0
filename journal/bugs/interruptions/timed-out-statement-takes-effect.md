# A statement got `57014` after its commit

- **Found by:** an independent tester of interrupts (a model).
- **Symptom:** An autocommit statement that took a sequence value got a timeout, although its notification was delivered or its temp row stayed.
- **Cause:** A commit without a change of the main database stores no mark of a sequence. The mark was logged afterwards, and that wait could fail.
- **Fix:** Such a commit logs the mark first.
- **Cost:** None.
- **Test:** `autocommit_temp_write_with_sequence_is_atomic` in `crates/engine/tests/engine/interruption_points.rs`.
