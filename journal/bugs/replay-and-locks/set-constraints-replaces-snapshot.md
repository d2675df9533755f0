# `SET CONSTRAINTS` replaced the snapshot

- **Found by:** an independent tester of transactions (a model).
- **Symptom:** After reusing a freed key, a `REPEATABLE READ` transaction saw later commits and lost an update.
- **Cause:** The statement and the command inside it each saved the transaction's snapshot before they ran at the head. The second saved the head.
- **Fix:** Only the first saves it.
- **Cost:** None.
- **Test:** `crates/engine/tests/engine/snapshot_advances.rs`, which puts each kind of statement between a read and a write, at each level and mode.
