# Another session's open insert changed what an INSERT stored

- **Found by:** an independent tester of the engine (a model).
- **Symptom:** Three rows with `last_insert_rowid()` in one `INSERT` stored 101, 1, 2 alone, and 101 three times with
  `RETURNING` or beside another session's `INSERT ... RETURNING`.
- **Cause:** SQLite computes all rows first if the statement has a trigger or `RETURNING`, or reads its table, as the
  form that reserves ids does. Otherwise each row sees the id of the one before.
- **Fix:** In the source of an `INSERT`, the function returns its value from before the statement.
- **Not chosen:** A reserving form that does not read the table would still differ with `RETURNING`.
- **Cost:** A plain multi-row `INSERT` differs from SQLite here.
- **Test:** `last_insert_rowid_is_the_same_for_all_rows_of_an_insert` in `crates/engine/tests/engine/replays.rs`.
