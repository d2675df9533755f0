# After a routine's schema change, `FOR UPDATE` locked nothing

**Found by** an independent tester of the core (a model).

**Symptom.** A function in the `WHERE` of a locking query created a temp table in an exception block that failed. The query returned its row without a lock, and an update was lost. In a locking loop, such a block caused `XX000`, which was a regression.

**Cause.** The rollback discards SQLite's schema, and only the next compilation loaded it. The running statement found no table of that name, and took it for one that needs no lock.

**Fix.** The schema is loaded again at the end of such a rollback, and after each of a routine's definitions.

**Test.** `locking_clause_locks_its_rows_after_a_schema_change_of_a_routine`.

**Cost.** The load happens earlier, and so also if no statement follows.
