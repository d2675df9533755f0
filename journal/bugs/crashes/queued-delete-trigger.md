# A `DELETE` from a table without rowids crashed the node

**Found by** an independent tester of writes (a model).

**Symptom.** SIGSEGV, depending on what the memory held. It took an `AFTER DELETE` trigger in SQLite's syntax that waits for a foreign key's action, and neither reads the primary key.

**Cause.** The trigger's event always held the first column of the primary key, but a `DELETE` loads only the columns that something reads. So a record was made from an uninitialized register.

**Fix.** The event holds the register of the rowid, which a `DELETE` always sets. No cost.

**Test.** `queued_delete_trigger_needs_no_primary_key_of_a_table_without_rowids` in the suite `engine`. With SQLite's assertions, such a read fails every time.
