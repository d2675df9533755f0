# A timeout or a memory error discarded earlier temp writes

- **Found by:** an independent tester of transactions (a model), and for the memory error an independent tester who followed earlier leads (a model).
- **Symptom:** After the error, `ROLLBACK TO` and `COMMIT` succeeded, but the temp rows from before the savepoint were gone.
- **Cause:** A statement that failed before it had its own SQLite savepoint rolled back SQLite's whole transaction.
- **Fix:** A statement records what it has opened, and undoes only that.
- **Cost:** None.
- **Test:** the `*_keeps_earlier_temp_writes` tests in `crates/engine/tests/engine/interruption_points.rs`.
