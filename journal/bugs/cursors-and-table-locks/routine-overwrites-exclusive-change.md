# A routine overwrote a change that was made under `LOCK TABLE`

Found by an independent tester of the fixes (a model).

**Symptom.** Under `READ COMMITTED`, one routine read a price and later wrote it. A conversion of all prices in between was lost. So was a `TRUNCATE` and reload beside a transaction block.

**Cause.** [The check](reader-overwrites-exclusive-change.md) had only the reads of earlier statements, and none in autocommit. `TRUNCATE` [held no `ACCESS EXCLUSIVE`](access-share-permits-drop.md).

**Fix.** A statement with a routine records its tables too, and starts again if it has missed such a change. It keeps its table lock, so that happens once for each table.

**Tests.** `table_locks::routine_runs_again_instead_of_overwriting_an_exclusive_change`, and the `TRUNCATE` in `EXCLUSIVE_CHANGES`.

**Cost.** A map entry for each table that such a statement reads.
