# A store move kept a deleted database's objects for ever

**Found by** an independent tester of the operator's tools (a model).

**Symptom.** A grace period ended between the store's first copy and a synchronization that deletes nothing. The new store kept the database's rows.

**Cause.** The sweep always skipped a database whose access record showed an unfinished deletion, and the first copy had that record.

**Fix.** It skips one only until the leader has seen it for a whole grace period. The manual also asks for `--delete`.

**Failed attempt.** The first fix also deleted a live database that only a rehearsal had deleted and a restore had skipped, as a tester of the fix (a model)
showed. The catalog does not list skipped databases, so the sweep now keeps every such database that is older than the last restore
(`restore_names_the_stopped_databases_that_a_rehearsal_changed_or_deleted`).

**Cost and limits.** A new leader starts that period again.

**Test.** `objects_that_an_earlier_copy_of_the_store_keeps_are_deleted_again` in `tests/recovery`.
