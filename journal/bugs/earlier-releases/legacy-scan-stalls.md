# The scan of a legacy column never ended under a timeout, and was repeated

**Found by** an independent tester of [the fix that added it](legacy-stored-forms.md) (a model), before a release.

**Symptom.** Every lookup got `57014`. A `COMMIT` after a handoff took 35 s, and a query after temp DDL 19 s. A filter on an unindexed column changed a join's order.

**Cause.** The scan was one query, whose result belonged to one writer and schema version. Unindexed columns were converted even in a stamped database.

**Fix.** The scan has parts of 50,000 rows, whose results are kept. A column's result is keyed by its table's root page and definition, and a handoff
sends it (cluster version 4). Temp DDL does not bypass it. A stamped database converts no column.

That left a scan after each wake or failover, and after each handoff at version 3, where one `COMMIT` waited 49 s. So the writer now commits
the result of a long scan to the header's 20 reserved bytes, one byte for each column, under a checksum of the legacy tables and triggers, and of what those read.
A tester found that it at first lacked the latter, so a result outlived a replaced view.
[A commit of deaca46 voids them](rollback-adds-legacy-form.md). A candidate's results are not committed if its predecessor wrote after them.

**Rejected.** The startup image's hints are not transactional, and deaca46 would not void them. A row in `sqlite_schema` is a schema change, which conflicts with every open transaction.

**Cost.** A read can append one record, after which open writing transactions are validated as after any commit.

**Left.** The first scan of each column is unavoidable, also for a transaction that moves from deaca46. Columns beyond the 20 entries are scanned by each writer.
A column of a `WITHOUT ROWID` table that leads no index has one part.

**Tests.** `legacy_scans.rs` in the suites `sql` and `engine`, and `legacy_forms.rs` in the suite `storage`.
