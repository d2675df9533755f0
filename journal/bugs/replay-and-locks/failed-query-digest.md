# A failed query behind another result caused a false 40001

- **Found by:** an independent tester of the core (a model).
- **Symptom:** A lone transaction got `40001` after a handoff, if a query had failed under a savepoint behind a large result of the same request.
- **Cause:** An error drops the current chunk of rows, and the first chunk's size depends on the request's earlier outputs. A replay started
  with an empty buffer, and so hashed another number of rows.
- **Fix:** A step records the size of the buffer, and its replay starts with that.
- **Not chosen:** Hashing the dropped rows too would change digests that the last release compares.
- **Cost:** A field of cluster version 4, so a handoff before `cluster upgrade` still has the bug.
- **Test:** `query_that_fails_behind_another_result_can_be_replayed` in `crates/engine/tests/engine/replays.rs`.
