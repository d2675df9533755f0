# The recovery of a deleted database exported another one

**Found by** an independent tester of the operator's tools (a model).

**Symptom.** The name of a deleted database was used again, and that database was restored in place. The documented recovery then gave the name to the later one, so the export had another customer's rows.

**Cause.** A name went to the highest id among the undeleted databases and all successors.

**Fix.** Undeleted databases rank first. Among those, a predecessor ranks last, since the documented `grep` also removes its tombstone.

**Cost.** None.

**Test.** `recovery_gives_the_name_to_no_restored_state_of_a_later_database`.
