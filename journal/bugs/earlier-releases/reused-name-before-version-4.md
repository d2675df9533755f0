# A reused name went to the earlier of two recovered databases

**Found by** an independent tester of the storage fixes (a model).

**Symptom.** Two databases with one name were deleted before cluster version 4. After a recovery, an export by that name returned the earlier one's rows.

**Cause.** Only the tombstone had the later one's name, and the recovery removes tombstones.

**Fix.** A deletion without an access record also writes `names/<id>`. A page server that joins adds that object for the deletions of earlier releases.

**Cost and limits.** One PUT. A store that this build has never used has no other record of the name, so no fix exists for it.

**Tests.** `name_reused_before_version_4_goes_to_its_last_database` and `name_reused_under_the_last_release_goes_to_its_last_database` in `tests/recovery`.
