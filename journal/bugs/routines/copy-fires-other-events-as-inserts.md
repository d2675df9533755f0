# COPY fired another table's DELETE trigger as an INSERT

**Found by** an independent tester of clients (a model).

**Symptom.** The target of a `COPY` had a trigger in SQLite's syntax that deleted from another table. That table's function saw `TG_OP = 'INSERT'`, with the deleted
row as `NEW`, and its statement triggers never fired.

**Cause.** Every event of the `COPY`'s program counted as an insert into its target, which waits for the last row.

**Fix.** Only an insert into the target waits. Any other event fires as it does in an `INSERT`.

**Cost.** None.

**Test.** `events_that_a_sqlite_trigger_causes_keep_their_operation` in `crates/engine/tests/engine/copy.rs`.
