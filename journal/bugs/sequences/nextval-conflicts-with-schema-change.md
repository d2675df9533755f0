# `nextval` conflicted with a change of another table

- **Symptom:** 68 of 503 serializable transactions that called `nextval` and then inserted got `40001` beside `DROP INDEX` on another table.
- **Cause:** The first call on a connection after a schema change loads the catalog, and the scan of its table entered the read set. The first guess was `sqlite_sequence`.
- **Fix:** Those reads count as reads of `sqlite_schema`, which only a query records.
- **Test:** `nextval_conflicts_with_no_change_of_another_table` in `crates/engine/tests/engine/sequences.rs`.
