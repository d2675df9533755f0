# A trigger's DELETE ignored row locks

- **Found by:** an independent tester of the engine (a model).
- **Symptom:** A trigger's `DELETE` without `WHERE` removed a row that another transaction held `FOR UPDATE`.
- **Cause:** SQLite empties such a table without reporting its rows, and the engine allowed for that only in the
  statement's own table.
- **Fix:** The authorizer turns that optimization off inside triggers.
- **Cost:** Such a `DELETE` visits each row.
- **Test:** `trigger_that_empties_a_table_waits_for_its_row_locks` in `crates/engine/tests/engine/lock_coverage.rs`.
