# A rollback freed the ids of a temp table

Superseded by [sequences as counters](../../decisions/transactions/sequences.md).

- **Found by:** the developer of [the id floors](rollback-reissues-id.md) (a model).
- **Symptom:** After a rollback, a temp table's `serial` column repeated an id, and its `setval` had had no effect.
- **Cause:** Only the main database had floors.
- **Fix:** A transaction collects floors for its temp tables, with the same rules for schema changes. `ROLLBACK TO` writes them to `temp.sqlite_sequence`,
  and after a whole rollback the session's next step does. Until then they move with a handoff, from cluster version 4 on.
- **Not chosen:** Generating ids above the floors, which each step would have to record for its replay. Writing at the rollback itself, which can happen outside a
  request, so that the gateway would not learn the new id of the temp state.
- **Cost:** A callback for each generated id of a temp table. In a transaction of a session with temp objects, a schema change reads the temp schema twice.
- **Test:** `id_of_a_temp_table_is_not_reissued_after_a_rollback` and `random_rollbacks_undo_only_the_restart_of_a_sequence` in `crates/engine/tests/engine/id_floors.rs`.
