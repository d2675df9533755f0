# `FOR UPDATE` locked nothing after an undone schema change

Found by an independent tester of the fixes (a model).

**Symptom.** An exception block created a table and failed. The query that had called it then returned unlocked rows, and lost an update. A loop over a locking query got `XX000`.

**Cause.** The rollback unloads SQLite's schema, and only the next compilation loaded it. A locking clause that finds no table of its name takes it for a temp table.

**Fix.** The schema is loaded before the handler runs.

**Test.** `subtransactions::locking_clause_locks_its_rows_after_an_undone_schema_change`.

**Cost.** That load now happens even if no further statement follows.
