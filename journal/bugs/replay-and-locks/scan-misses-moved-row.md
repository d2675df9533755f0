# An interrupted scan missed a row that a trigger moved

**Found by** an independent tester of the SQL fixes (a model).

**Symptom.** After a statement timeout and a `DELETE`, lookups in an archive table missed the archived row.

**Cause.** The scan read the archive before the move, and its source afterwards.

**Fix.** All parts of all scans read one snapshot while any scan is unfinished, also across interrupted statements. After 10 minutes without
an attempt, the writer releases the snapshot and discards the parts.

**Failed attempt.** Scanning sources before their targets missed triggers that copy in both directions, and a row that gets a lower rowid.

**Cost.** An abandoned scan holds back the page servers' collection for 10 minutes.

**Tests.** `interrupted_scan_finds_a_row_that_moves_into_a_finished_part` and `abandoned_scan_releases_its_snapshot_and_starts_again`, in the suite `engine`.
