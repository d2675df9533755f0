# A reader's `INSERT` got `40001` after a change under `LOCK TABLE`

Found by an independent tester of the fixes (a model). No release has it.

**Symptom.** After another session's rewriting `ALTER TABLE`, or its update under `LOCK TABLE`, a `READ COMMITTED` transaction that had read the table could not insert.

**Cause.** [An earlier fix](reader-overwrites-exclusive-change.md) failed every write cursor on the table.

**Fix.** Only the update or deletion of an existing row fails. The first attempt missed updates in pages, which SQLite reports as inserts of the same key.

**Tests.** `table_locks::only_a_write_of_an_existing_row_can_overwrite_an_exclusive_change` and `page_write_to_a_table_without_rowids_cannot_overwrite_an_exclusive_change`.

**Cost.** The new row is not converted. In PostgreSQL the change would have waited for it.
