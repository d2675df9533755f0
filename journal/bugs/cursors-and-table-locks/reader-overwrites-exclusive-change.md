# A reader overwrote a change that was made under `LOCK TABLE`

Found by an independent tester who followed up leads (a model).

**Symptom.** A `READ COMMITTED` transaction read a price, another converted all prices under `LOCK TABLE` or with `ALTER TABLE`, and the first then stored a price in the old unit.

**Cause.** In PostgreSQL, the read holds `ACCESS SHARE`, and the conversion waits. Here a plain query takes no lock.

**Fix.** Such a transaction records the tables that it reads (`TableReads`), and the writer records each commit that changes existing rows under `ACCESS EXCLUSIVE`, or
together with the table's definition (`TableChanges`). The reader's later write to such a table gets `40001`.

**Rejected.** A real `ACCESS SHARE` lock: every table lock implies a share of the database, so each reader would delay exclusive transactions and get the idle timeout of a writer.

**Tests.** `table_locks::reader_cannot_overwrite_an_exclusive_change` and `reader_writes_beside_a_change_that_it_cannot_overwrite`.

**Cost.** `READ COMMITTED` has a further cause of `40001`, also if the write does not depend on the read.

The first fix [missed handoffs](moved-reader-overwrites-exclusive-change.md) and [refused inserts](insert-fails-after-exclusive-change.md).
