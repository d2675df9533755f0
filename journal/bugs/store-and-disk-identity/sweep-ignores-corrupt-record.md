# The sweep deleted a skipped database whose record was corrupt

**Found by** an independent tester of the operator's tools (a model).

**Symptom.** A rehearsal on the live store deleted a database, and its access record was then damaged. After a restore that skipped it, its
objects were deleted within a minute.

**Cause.** The search for orphans took a corrupt record for one that the operator had removed.

**Fix.** It counts as an unfinished deletion. The only cost is that such objects stay until the operator removes `access/<id>/`.

**Test.** `skipped_database_with_a_corrupt_deletion_record_keeps_its_objects` in `tests/recovery`.
