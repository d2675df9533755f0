# A locking cursor skipped a row whose deletion a handler had undone

**Found by** a developer (a model), while listing what the rollback of a block must restore.

**Symptom.** None was seen. By reading, another session's `FOR UPDATE` cursor would skip that row, or look for it under a key that it never got.

**Cause.** Page writes record the rows that they delete or move. `ROLLBACK TO` dropped those records, and the rollback of a block did not.

**Fix.** The block saves their number with its other positions.

**Cost.** None.

**Test.** `fetch_ignores_page_writes_that_a_handler_has_undone` in `crates/engine/tests/engine/locking_cursors.rs`.
