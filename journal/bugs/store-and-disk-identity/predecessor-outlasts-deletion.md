# The earlier states of a deleted database outlasted its grace period

**Found by** an independent tester of the operator's tools (a model).

**Symptom.** A database was restored in place, branched and deleted. The rows that the restore had discarded stayed in the store for its retention period.

**Cause.** A predecessor took the retention period of its last successor, even after that one's own grace period. A branch's pins kept that entry.

**Fix.** A successor counts only while a call can reach it, and the end of its grace period schedules its predecessor.

**Cost.** None.

**Test.** `earlier_states_end_with_the_grace_period_although_a_branch_remains`.
