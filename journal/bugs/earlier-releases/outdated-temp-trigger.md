# A temp trigger moved to another table after another session's rename

**Found by** an independent tester of data (a model).

**Cause.** A schema change can edit only its own connection's temp schema.

**Fix.** The trigger records its table's rowid in `sqlite_schema`, which a rename keeps. A write fails with `55000` if that row has
another name now, or if the trigger's source has another translation. The root page was rejected as an identity, since a rebuild
frees it for other tables. `DROP TRIGGER` now also removes a temp trigger whose table is gone, which SQLite skips.

**Test.** `temp_triggers.rs` in the suite `engine`.
