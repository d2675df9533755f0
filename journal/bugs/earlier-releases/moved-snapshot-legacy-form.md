# A moved transaction missed a legacy value that a later commit had removed

**Found by** an independent tester of the SQL fixes (a model), before a release.

**Cause.** A candidate [scans a legacy column](legacy-stored-forms.md) before the open transactions arrive. An older snapshot then used
translations that assumed only stored forms.

**Fix.** A snapshot that is older than a shared scan gets its own scan and plans.

**Cost.** Such a transaction scans the column once more, and compiles its statements again.

**Test.** `a_moved_snapshot_finds_a_deleted_row` in the suite `storage`.
