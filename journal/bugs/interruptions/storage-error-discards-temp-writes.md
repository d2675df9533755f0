# A failed page read discarded earlier temp writes

- **Found by:** an independent tester of interrupts (a model).
- **Symptom:** A query got `58030` under a savepoint. The transaction then committed its ordinary rows without its temp rows.
- **Cause:** SQLite rolls back its whole transaction at an I/O error, even in a query. Only writes checked for that.
- **Fix:** The connection records that SQLite's transaction has writes of finished statements. Each step, each write and the commit check that it still exists, and otherwise end the client's transaction.
- **Cost:** A transaction with temp writes cannot recover from `58030` at a savepoint.
- **Test:** `storage_error_under_a_savepoint_commits_no_part_of_a_transaction` in `crates/engine/tests/engine/step_effects.rs`.
