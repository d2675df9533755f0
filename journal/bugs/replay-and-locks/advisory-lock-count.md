# One advisory lock counted as many

- **Found by:** an independent tester of the engine (a model).
- **Symptom:** Taking one lock under 1,001 savepoints failed with `54000`.
- **Cause:** The limit counted entries, of which a key had one for each savepoint.
- **Fix:** A transaction has one entry for each key and mode, and the limit counts keys.
- **Cost:** None.
- **Test:** `limit_counts_each_key_once` in `crates/engine/tests/engine/advisory_locks.rs`.
