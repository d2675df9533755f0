# A restore failed on a full directory store

**Found by** a model, from the code.

**Symptom.** The restore could not write, and without a catalog nothing could free the store.

**Cause.** Its announcement, claim, owner and indexes did not use the store's reserve.

**Fix.** They do.

**Limits.** The reserve has 4 MiB, and each database needs one index. An S3 bucket has no reserve.

**Test.** `the_fence_of_a_restore_goes_ahead_of_the_reserve` in `crates/page-server` covers the indexes.
