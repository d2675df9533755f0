# A holder of ACCESS SHARE and a migration stopped all writers

**Found by** an independent tester of the engine's fixes (a model).

**Symptom.** While `pg_dump --serializable-deferrable` ran, a migration whose second statement altered a table waited for it, and all writers waited for the migration. This was a regression of the fix that lets `ACCESS SHARE` protect its table.

**Cause.** The migration is exclusive from its first statement on. Only `REPEATABLE READ` was exempt from taking the lock.

**Fix.** A `SERIALIZABLE READ ONLY` transaction with a snapshot is exempt too. It records a read of each table instead, so that its snapshot cannot advance past a change.

**Test.** `dump_keeps_its_snapshot_and_delays_no_change`.

**Cost.** Such a transaction gets `40001` if it takes an advisory lock after a locked table has changed, as after any other read.

## Other holders

Any other holder had the same effect, and its own write then got `40P01`.

**Fix.** Before a transaction becomes exclusive, it locks the tables that later statements of its request alter, if another session holds `ACCESS SHARE` on them. That wait delays nobody else.
If it learns of the table only in a later request, it waits as before, but gets `55P03` once other writers have waited for 1 s.

An independent tester (a model) found that the early lock missed a request that starts with `ALTER TABLE`, and the tables of other schemas. It covers both now.

**Tests.** `migration_waits_early_for_a_table_of_another_schema`, `migration_that_waits_for_access_share_delays_no_other_write` and `exclusive_migration_fails_instead_of_stalling_other_writers`.

**Still open.** That `55P03`, where PostgreSQL waits (`known_issue_exclusive_migration_waits_for_access_share_beside_writers`). None of these options was built:

| Option | Why not |
| --- | --- |
| Pass the holder | A `READ COMMITTED` holder would again see its table emptied or dropped |
| Wait for all holders before any schema change in a block | It delays migrations of other tables, which [an earlier fix](access-share-permits-drop.md) kept free |
| Run the earlier statements again after the wait | Their results have left, and could differ |
| Let other buffers commit, and apply them to the private pages too | It gives PostgreSQL's result. But it needs locks on all that the migration has read, and must hold through savepoints, handoffs and other schema changes. A mistake there loses commits |
