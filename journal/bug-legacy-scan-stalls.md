# The scan of a legacy column never ended under a timeout, and was repeated

**Found by** an independent tester of [the fix that added it](bug-legacy-stored-forms.md) (a model), before a release.

**Symptom.** Every lookup got `57014`. A `COMMIT` after a handoff took 35 s, and a query after temp DDL 19 s. A filter on an unindexed column changed a join's order.

**Cause.** The scan was one query, whose result belonged to one writer and schema version. Unindexed columns were converted even in a stamped database.

**Fix.** The scan has parts of 50,000 rows, whose results are kept. A column's result is keyed by its table's root page and definition, and a handoff
sends it (cluster version 4). Temp DDL does not bypass it. A stamped database converts no column.

**Left.** Results are not stored, so a wake or failover scans again. A column of a `WITHOUT ROWID` table that leads no index has one part.
If the last row in another form gets a lower rowid between two attempts of an interrupted scan, the scan [misses it](bug-scan-misses-moved-row.md).

**Tests.** `legacy_scans.rs` in the suite `sql`, and `legacy_forms.rs` in the suite `storage`.
