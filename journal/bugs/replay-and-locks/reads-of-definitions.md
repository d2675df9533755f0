# Reads of definitions were both too wide and incomplete

- **Symptom:** With seeds 645 and 811 of the interleaving test, a change of another table gave `40001`. Meanwhile a serializable transaction that had
  queried `pg_class` could commit a write after a concurrent `CREATE TABLE`.
- **Cause:** Any view, trigger or common table counted as a read of the whole schema. A cached catalog opens no cursor, and so counted as no read.
- **Fix:** The former depend only on the definitions of views and triggers. Any use of the catalog is a read of the schema, except in a statement that calls a sequence function.
- **Test:** `schema_change_conflicts_only_with_statements_that_depend_on_it` in `crates/engine/tests/engine/isolation.rs`.
