# A failed write corrupted a temp table that a handoff had moved

- **Found by:** an independent tester of the core (a model).
- **Symptom:** After an `INSERT` got `53200`, every use of the table got `XX001`. It took about 800 refusals, and never happened without a handoff.
- **Cause:** A connection's first `PRAGMA journal_mode = MEMORY` also applies to an open temp database, which only a moved one is at that time. If the refusal hit the write of a page to the temp file, the pager entered its error state. In that mode SQLite then rolls back as from a hot journal, which empties the cache. The cache has the only copy of committed temp pages that were never written.
- **Fix:** The statement names `main`, so a moved temp database has the same mode as any other.
- **Failed attempts:** A test that left the node a fixed amount of free memory did not show it. A small temp space does, at the first write.
- **Cost:** None.
- **Test:** `write_beyond_the_temp_space_keeps_the_committed_rows` in `crates/engine/tests/engine/temp_pages.rs`. A failed append no longer puts the pager in its error state, which hides this cause too, so the test fails only if both changes are undone.
