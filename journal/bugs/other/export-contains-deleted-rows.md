# An export contained deleted rows

- **Symptom:** The export of a branch had the text of rows that its ancestor had deleted.
- **Cause:** An export copied every page. Deleted values stay in free pages, in the unused bytes of other pages, in unmerged FTS5
  segments, in unused R-tree cells and in `sqlite_stat4`.
- **Fix:** The export merges the segments, clears those cells and samples, and writes the file with `VACUUM INTO`, which keeps rowids.
- **Not chosen:** `secure_delete` logs every freed page and leaves what earlier releases freed. Zeroing free space in place needs a second
  parser of B-tree pages, and leaves deleted rowids in interior pages.
- **Cost:** An export needs twice the database's size on disk, and writes it twice.
- **Other readers:** SQL cannot read free space, since `sqlite_dbpage` is not compiled in. It can read `sqlite_stat4` and the shadow tables, as it can
  PostgreSQL's `pg_stats`. The admin API's pages are raw, and its caller can also read every retained state.
- **Test:** `an_export_has_no_deleted_content` in `tests/storage/transfer.rs`.
