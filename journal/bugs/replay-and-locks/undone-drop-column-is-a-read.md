# An undone `DROP COLUMN` counted as a read of its table

- **Symptom:** With seed 519 of the interleaving test, a transaction got `40001` after a deadlock on a table from which it had seen nothing.
- **Cause:** Every cursor of a statement that writes pages is a read of its whole tree, and `ROLLBACK TO` keeps reads locked.
- **Fix:** The write cursors of SQLite's own `ALTER TABLE` are no reads. It checks constraints with other cursors. An undone `CREATE INDEX` still counts.
- **Test:** `undone_alter_table_counts_as_a_read_only_if_it_has_checked_rows` in `crates/engine/tests/engine/optimistic.rs`.
