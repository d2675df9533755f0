# `TRUNCATE` and `REINDEX` ran beside other writers

- **Found by:** an independent tester (a model), before any release.
- **Symptom:** `TRUNCATE` kept rows from after its snapshot, and the commit of `REINDEX` got `XX000`.
- **Cause:** A definition became exclusive only at its first write, which a table that looked empty never caused. `REINDEX` did not count as a write of the main database.
- **Fix:** Each compiled statement of a definition decides, whether or not it then writes.
- **Test:** `isolation::truncate_also_removes_the_rows_after_its_snapshot` and `reindex_excludes_writers`.
