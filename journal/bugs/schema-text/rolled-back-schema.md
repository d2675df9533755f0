# A connection kept a schema that had been rolled back

- **Found by:** an independent tester of the engine (a model).
- **Symptom:** After a rolled-back migration with a failed `ALTER TABLE`, acknowledged rows were missing from a new
  unique index, which had a duplicate.
- **Cause:** SQLite forgets that a transaction has changed the schema whenever it resets its copy, as after a failed
  parse or a failed allocation during a load. It then loads the uncommitted schema, and keeps it at the rollback. The
  next committed change has the same cookie.
- **Fix:** The connection tracks uncommitted schema changes itself. After any rollback of one, also to a savepoint, it
  resets SQLite's copy before the next statement, whatever made SQLite forget.
- **Cost:** One more load of the schema after such a rollback.
- **Test:** `connection_keeps_no_schema_that_was_rolled_back` in `crates/engine/tests/engine/connection_state.rs`.
- **A fault in the first fix:** it no longer dropped the plans after a commit of the change, so an older snapshot could
  get those of the new schema. The differential test failed in about one run of 25 of one seed. A commit now leaves the
  connection's schema version unknown. `older_snapshot_gets_no_plan_of_a_committed_migration` shows it.
