# A view locked nothing beside a row of its table

- **Found by:** an independent tester of the engine (a model).
- **Symptom:** A query of a view and of one row of its table locked only that row, and its transaction got `40001`.
- **Cause:** Any scan of a table replaced the lock on the whole table, because SQLite reports the reads of a view and of
  a `WITH` query alike.
- **Fix:** The translator records whether a statement names a view.
- **Cost:** A statement with both a view and a `WITH` query locks the whole tables of both.
- **Left:** A trigger's query of a table that its statement also scans locks only the statement's range. Validation
  still covers it.
- **Test:** `view_locks_its_table_beside_a_row_of_that_table` in `crates/engine/tests/engine/lock_coverage.rs`.
