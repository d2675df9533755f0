# An import with a foreign key to an unindexed column took quadratic time

**Found by** an independent tester of the SQL fixes (a model).

**Symptom.** 15,000 rows took 10.4 s instead of 0.1 s.

**Cause.** The count of orphans used `NOT EXISTS`, which scanned the parent for each child.

**Fix.** It uses `IN`, for which SQLite builds one temporary index.

**Test.** `counting_orphans_does_not_scan_an_unindexed_parent_for_each_row`, which counts comparisons.
