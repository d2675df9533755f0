# Restored databases had the size of the backup

**Found by:** an independent tester of the operator's tools (a model).

**Symptom:** Stopped databases were listed and billed at their old size, or none, until their next wake.

**Cause:** The restore copied the backup's usage.

**Fix:** It takes the page count from the index.

**Tests:** `restore_takes_neither_a_size_nor_a_drain_from_the_backup` in `tests/recovery`.
