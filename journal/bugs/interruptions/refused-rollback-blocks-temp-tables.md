# A refused rollback made temp tables unusable

- **Found by:** the test for the [corrupt temp table](failed-write-corrupts-moved-temp-table.md).
- **Symptom:** After a write had filled the temp space, each later statement on a temp table got `53100`, also a read.
- **Cause:** The failed write put the pager in its error state, so SQLite left the rollback to the next use of the database. That rollback extends the file to its committed size, part of which was only in the cache. It ran in a statement that had not failed, so the limit refused it, each time.
- **Fix:** A failed append no longer puts the pager in its error state, so the rollback runs at once, where no limit applies. That change was made to keep savepoints valid.
- **Failed attempts:** A patch that exempted every write of a rollback also fixed it, and was dropped: with that change, no test reached it.
- **Cost:** A rollback can exceed the temp space by the size of SQLite's cache, 2 MB.
- **Test:** `write_beyond_the_temp_space_keeps_the_committed_rows` in `crates/engine/tests/engine/temp_pages.rs`.
