# `position` in a `bytea` counted characters after the first row

- **Found by** the generated comparison with PostgreSQL, which a model ran over new seeds.
- **How it showed:** `position('\x00'::bytea IN b)` was right for the first row. For later rows with bytes from 0x80 to 0xBF it was too small, or 0.
- **Cause:** Tenure's `instr` read its arguments with `sqlite3_value_text`, which marks a blob as text in place. SQLite keeps a
  constant in one register for all rows, so later calls saw text.
- **Fix:** `instr`, `like`, `glob`, `replace` and the `trim` functions read a blob with `sqlite3_value_blob`. It costs nothing.
- **Test:** the `position` of `bytea` values in `tests/postgres/cases/text.sql`.
