# A catalog restore revived a replaced database

**Symptom:** If the controllers were lost just after a restore in place, the old state came back as `recovered-<id>`, with its logins.

**Cause:** A deletion's record without its tombstone means that an operator has removed the tombstone. But the record is written first, and a restore in place waits for neither.

**Fix:** A database with a successor stays deleted, unless the backup shows that its tombstone was written.

**Test:** `loss_of_the_catalog_before_the_tombstone_revives_no_predecessor` in `tests/recovery/restore_in_place.rs`.
