# One corrupt access record failed every restore

**Found by** a model, from the code.

**Symptom.** The restore failed with "access/18/26 is corrupt", also with `--skip-damaged`.

**Cause.** It took any error in reading a record for a failure of the store.

**Fix.** The object's name has its revision. A corrupt record that is newer than the backup damages its database, and any other is ignored.
A tester (a model) showed that this hid the recovery of a deleted database, so a corrupt record beside a removed tombstone is damage too.

**Test.** `corrupt_access_record_damages_only_a_database_that_needs_it` in `tests/recovery`.
