# A caught error made the calling statement use a released page

**Found by** an independent tester of SQLite's assumptions (a model).

**Symptom.** In a transaction that writes pages, a function with a handler ran in an index expression or as the end of a range. A row was lost or stored in
another table, a `DELETE` found no row, or an `UPDATE` never ended. A generated test also crashed the compute node.

**Cause.** A rollback to a savepoint saves every cursor and releases its pages. SQLite never rolls back in the middle of a statement, so `OP_IdxGT` and an
insert into an empty tree do not restore their cursor.

**Fix.** `302-savepoint-rollback.patch` leaves a cursor alone unless the rollback changes one of its pages, which the pager's bitmap tells. That also covers the
journal of a nested statement that fails.

Restoring the cursors after the rollback was the first idea. It would have left the VDBE's cached row pointing into a page that was released meanwhile.
The generated test passed on the old code until its handler read more pages than SQLite caches.

**Cost.** None.

**Tests.** `caught_error_keeps_the_cursors_of_the_calling_statement` in `crates/engine/tests/engine/subtransactions.rs`, and `tests/postgres/subtransactions.rs`.
