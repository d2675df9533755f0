# An advisory lock ended the validation of earlier reads

- **Found by:** an independent tester of transactions (a model).
- **Symptom:** A serializable transaction read a row, took an advisory lock, and overwrote a later update.
- **Cause:** Advancing a snapshot only cleared it, and the next statement took the head of its own time. Reads without a snapshot counted as current.
- **Fix:** Advancing opens the new snapshot at once. A transaction with reads and no snapshot, which only an earlier build can hand over, fails with `40001`.
- **Cost:** None.
- **Test:** `crates/engine/tests/engine/snapshot_advances.rs`, which puts each kind of statement between a read and a write, at each level and mode.
