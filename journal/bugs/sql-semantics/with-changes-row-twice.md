# Two parts of a `WITH` statement changed one row

- **Symptom:** Both changes applied, where PostgreSQL applies the first. And
  `WITH moved AS (UPDATE child SET parent = 2 WHERE parent = 1) DELETE FROM parent WHERE id = 1` lost the children under
  `ON DELETE CASCADE`.
- **Cause:** Each part is an SQLite statement. Its search read the common snapshot, but its writes applied to the current
  rows, and its foreign key actions ran at its own end.
- **Fix:** A part asks the write buffer what has last written each of its rows. It skips the row of an earlier part, or in an
  upsert fails with `21000`, and fails with `27000` on that of a routine. Each part holds its events until the last has
  ended, and then runs again from its dispatcher. Parts run in the order of their first uses. In PostgreSQL that order
  depends on the plan if a join reads two of them.
- **Test:** `tests/postgres/cases/writes_in_with.sql`, `with_statement_changes_a_row_without_a_rowid_once` and
  `cascade_follows_the_last_part_after_a_lock_wait_or_a_recompilation`.
