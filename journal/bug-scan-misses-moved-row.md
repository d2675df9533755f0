# An interrupted scan missed a row that a trigger moved

**Found by** an independent tester of the SQL fixes (a model).

**Symptom.** After a statement timeout and a `DELETE`, lookups in an archive table missed the archived row.

**Cause.** The scan read the archive before the move, and its source afterwards.

**Fix.** Sources are scanned before their targets.

**Left.** No order helps if triggers copy in both directions, or if a row gets a lower rowid. That needs one snapshot for all attempts, which was not tried.

**Tests.** `a_scan_finds_a_row_that_a_trigger_moves_between_its_parts` and `known_issue_a_scan_finds_a_row_that_moves_into_a_finished_part`, in the suite `sql`.
