# A holder of ACCESS SHARE and a migration stopped all writers

**Found by** an independent tester of the engine's fixes (a model).

**Symptom.** While `pg_dump --serializable-deferrable` ran, a migration whose second statement altered a table waited for it, and all writers waited for the migration. This was a regression of the fix that lets `ACCESS SHARE` protect its table.

**Cause.** The migration is exclusive from its first statement on. Only `REPEATABLE READ` was exempt from taking the lock.

**Fix.** A `SERIALIZABLE READ ONLY` transaction with a snapshot is exempt too. It records a read of each table instead, so that its snapshot cannot advance past a change.

**Test.** `dump_keeps_its_snapshot_and_delays_no_change`.

**Cost.** Such a transaction gets `40001` if it takes an advisory lock after a locked table has changed, as after any other read.

**Still open.** Any other holder has the same effect, and its own write then gets `40P01` (`known_issue_migration_that_waits_for_access_share_delays_no_other_write`). The migration cannot give up its pages. Letting it pass the holder was rejected: a `READ COMMITTED` holder would again see its table emptied or dropped, which is a wrong answer instead of a wait.
