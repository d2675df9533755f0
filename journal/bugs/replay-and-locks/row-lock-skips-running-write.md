# A write with RETURNING got 40001 although it had locked its row

- **Found by:** a developer of the engine (a model), by reading, and confirmed by the test.
- **Symptom:** It returned a row that a long autocommit write had already changed, and its `COMMIT` failed.
- **Cause:** A new lock must wait for the holder of the write lock. A lock that a statement takes after it has run left that wait to
  its retry, where the lock was no longer new.
- **Fix:** The retry treats it as new. That was so only for the lock on inserts.
- **Cost:** Such a statement waits for the running write or commit, as a locking clause does.
- **Test:** `returned_row_waits_for_a_running_write_that_has_passed_it` in `crates/engine/tests/engine/lock_queues.rs`.
