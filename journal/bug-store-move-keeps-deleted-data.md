# A store move kept a deleted database's objects for ever

**Found by** an independent tester of the operator's tools (a model).

**Symptom.** A grace period ended between the store's first copy and a synchronization that deletes nothing. The new store kept the database's rows.

**Cause.** The sweep always skipped a database whose access record showed an unfinished deletion, and the first copy had that record.

**Fix.** It skips one only until the leader has seen it for a whole grace period. The manual also asks for `--delete`.

**Cost and limits.** A new leader starts that period again. A rehearsal that runs for that long deletes such databases from its copy too.

**Test.** `objects_that_an_earlier_copy_of_the_store_keeps_are_deleted_again` in `tests/recovery`.
