# An UPDATE to the snapshot's value had no effect

- **Found by:** an independent tester of the engine (a model).
- **Symptom:** A transaction set a row to the value that its old snapshot had. It got `UPDATE 1` and `COMMIT`, and the
  row kept the value of a commit in between.
- **Cause:** The update changed no page, so the transaction counted as a reader and was not validated.
- **Fix:** A transaction is validated if it has written any row that no rollback to a savepoint has undone.
- **Cost:** Such a commit takes the write lock, and can get `40001` like any other.
- **Test:** `update_to_the_value_of_the_snapshot_overwrites_a_later_commit` in `crates/engine/tests/engine/replays.rs`.
