# An undone foreign key check was not validated

Found by an independent tester of transactions (a model).

**Symptom.** A serializable transaction tried a delete or an insert under a savepoint, undid it, and stored that it had been possible. Another made it impossible, and both committed.

**Cause.** A lock stands for the read of a successful check, and `ROLLBACK TO` released that lock.

**Fix.** Under a savepoint, those reads are kept in `Transaction::check_reads`. A rollback moves them to the read set. So does a handoff, whose format has no field for them.

**Rejected.** Validating them whenever a savepoint is open: a search for children without an index reads the whole table, so unrelated inserts would fail transactions that undo nothing.

**Tests.** `undone_checks`. In `foreign_key_locks::a_rollback_to_a_savepoint_repeats_the_checks_whose_locks_it_releases`, the serializable commit now fails with `40001` instead of `23503`.

**Cost.** More `40001` after a rollback or a handoff, if the table of the children has no index on the key.
