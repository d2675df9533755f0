# The next backup ended the recovery of a deleted database

**Found by:** an independent tester of the operator's tools (a model).

**Symptom:** With the documented hourly backup, a deleted database was recoverable for one hour instead of 24.

**Cause:** The restore obeyed the backup's deleted entry even without a tombstone.

**Fix:** A database in its grace period is restored if the store has the access record of its deletion, and no
tombstone.

**Rejected:** The missing tombstone alone: a copy that is older than the backup lacks it too.

**Cost and limits:** It applies to deletions from cluster version 4 on.

**Tests:** `deleted_database_is_recovered_with_a_backup_from_after_the_deletion` in `tests/recovery`.
