# One session's state reached another through a connection or a cache

- **Found by:** an independent tester of the engine (a model).
- **Symptom:** `ON DELETE RESTRICT` was not enforced after another session's `defer_foreign_keys`. A lock used another
  session's `last_insert_rowid()`. A rolled-back FTS5 option ordered another's results. One session's timeout changed
  the column types of an imported view for all.
- **Cause:** Each was state that outlives a statement and that nothing reset.
- **Fix:** See the table, which lists all such state. Making it showed the fault in cached definitions.
- **Cost:** A connection drops its plans after `defer_foreign_keys`, and is closed after it has stored an FTS5 option. A
  definition is translated at each execution.
- **Test:** `crates/engine/tests/engine/connection_state.rs` and `crates/sql/tests/sql/schema_cache.rs`. Outdated
  statistics were a wrong guess: a test for them passed without a fix.

| State | What keeps it from another session |
| --- | --- |
| SQLite's schema | The cookie, and now a [reset after a rollback](../schema-text/rolled-back-schema.md) |
| Statistics | `ANALYZE` changes the cookie |
| Plans and templates | Dropped with the schema or a PRAGMA, and now after `defer_foreign_keys` |
| Translations | Cached only after a success. Now never for a definition, whose literals depend on the time zone and the clock |
| Relations | The inference of a legacy view now passes on a transient error, instead of caching an untyped view |
| Rowid kinds, key checks, derived plans | Cached only after a success |
| Session PRAGMAs | Applied before each statement |
| `last_insert_rowid()` | Now set at every entry into SQLite, and not by each caller |
| `changes()`, `total_changes()`, random values, the time | Functions that read the session's state |
| Deferred violations, `SET CONSTRAINTS` | Cleared when the snapshot is released |
| SQLite's page cache, FTS5's segment list | Invalidated for each snapshot |
| FTS5's options | A connection that has stored one now never returns to the pool |
| The temp database | A connection that has opened it never returns to the pool |
| The order of `table_list`, the rows of `module_list` | [Sorted, and not compared](../log-and-election/handoff-errors.md) |
