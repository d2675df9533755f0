# A restore mixed two histories

**Found by:** an independent tester of the operator's tools (a model).

**Symptom:** After a restore onto a copy, one onto the original was refused, and its repetition appended the copy's log
to the original's layers.

**Cause:** The refusal came only from two equal epoch numbers, and the failed attempt raised the store's.

**Fix:** A restore gives every index a generation of its epoch. So a log that had a writer in a later epoch than its
index and the backup belongs to another copy, and the database counts as damaged.

**Cost and limits:** It also refuses a log that happens to continue the older copy. Two copies that were each restored
to the same epoch number are told apart only while the log
[still has the last uploaded record](restore-discarded-records.md).

**Tests:** `repeated_restore_does_not_append_the_log_of_a_copy_to_the_original` in `tests/recovery`.
