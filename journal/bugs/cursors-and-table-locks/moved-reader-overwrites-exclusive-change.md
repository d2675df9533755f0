# A moved reader overwrote a change that was made under `LOCK TABLE`

Found by the developer of [the first fix](reader-overwrites-exclusive-change.md) (a model).

**Symptom.** With a handoff between a `READ COMMITTED` transaction's read and its write, the write replaced a converted value.

**Cause.** The transfer had neither the tables that the transaction had read nor the writer's list of rewritten tables.

**Fix.** Cluster version 6 transfers both. In the format of version 5, the exporter names the tables that are already outdated in the read set, which
is otherwise empty at this level. The importer assumes that the transaction has read every table at the handoff, which also covers one from fdb380dc.

**Not possible.** fdb380dc neither records a change that it commits nor checks a write, so the bug remains where that build runs one of the two. Failing every
transaction from it would end `READ COMMITTED` updates in each handoff of a rolling upgrade.

**Tests.** `table_locks::moved_reader_cannot_overwrite_an_exclusive_change` and `moved_reader_writes_beside_a_change_that_it_cannot_overwrite`.

**Cost.** Two fields of version 6. Before `cluster upgrade`, a moved transaction also gets this `40001` for a table that it has not read.

The test of the remaining case is `known_issue_reader_from_the_last_release_cannot_overwrite_an_exclusive_change`.
