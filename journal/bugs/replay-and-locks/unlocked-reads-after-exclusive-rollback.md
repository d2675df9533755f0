# A rollback past a schema change left reads unlocked

**How it showed.** In 3 of about 270 new seeds of the interleaving test, a `hybrid` transaction that started with a write got a needless `40001`.
Each had rolled back to a savepoint before an `ALTER TABLE`. Every history was serializable.

**Cause.** An exclusive transaction locks no reads. `ROLLBACK TO` chose the read locks to keep while it still was exclusive, so it kept none.
It then released the database, and others could change what the transaction had read.

**Fix.** If the rollback ends the exclusive lock and the transaction still writes, it locks its whole read set.

**Test.** `reads_stay_locked_after_a_rollback_ends_the_exclusive_lock`.

Of seeds 30-600, only 68 and 519 still have a needless abort. That of 68 follows no rollback. An untested guess at its cause: a reader's exemption from a deadlock outlasts its
transaction, so its next one does not wait for that writer's running commit.
