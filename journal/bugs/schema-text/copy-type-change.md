# A binary `COPY` with a column list stored other values after a concurrent type change

- **Found by** an independent tester of the session fixes (a model).
- **How it showed:** a `bigint` column became `double precision` while the `COPY` waited for rows, and 1500 was stored as `7.41e-321`.
- **Cause:** [the earlier fix](../sql-semantics/copy-during-migration.md) assumed that a column list makes a `COPY` independent of migrations. It fixes the names, but not the types.
- **Fix:** every `COPY FROM` describes its columns in its transaction, so a change gives `40001`. That includes text formats, whose rows
  would otherwise miss the migration's `USING` conversion. It costs one more description and no round trip.
- **Test:** `binary_copy_fails_only_if_a_migration_changes_a_listed_type`.
