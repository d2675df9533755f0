# An undone foreign key check was not validated

Found by an independent tester of transactions (a model).

**Symptom.** A serializable transaction tried a delete or an insert under a savepoint, undid it, and stored that it had been possible. Another made it impossible, and both committed.

**Cause.** A lock stands for the read of a successful check, and `ROLLBACK TO` released that lock.

**Fix.** Under a savepoint, those reads are kept in `Transaction::check_reads`. A rollback moves them to the read set.

**Rejected.** Validating them whenever a savepoint is open: a search for children without an index reads the whole table, so unrelated inserts would fail transactions that undo nothing.

**Regression.** An independent tester of transactions (a model) got `40001` under `hybrid` for any new child, after an undone delete of a parent or a handoff under a savepoint. Without an index, the search for
children had no filter. It was not locked, and a handoff validated it because its format had no field for it. Now it has the parent's key as a filter, `hybrid` locks it at the rollback, and version 6 transfers it.

**Tests.** `undone_checks`. In `foreign_key_locks::a_rollback_to_a_savepoint_repeats_the_checks_whose_locks_it_releases`, the serializable commit now fails with `40001` instead of `23503`.

**Cost.** After the rollback, a new child of that parent waits, or under `optimistic` fails the transaction. So does any new child if the key has a collation, as `numeric` does, and no index.
A handoff to fdb380dc still validates the reads.
