# A restore failed on a full directory store

**Found by** a model, from the code.

**Symptom.** The restore could not write, and without a catalog nothing could free the store.

**Cause.** Its announcement, claim, owner and indexes did not use the store's reserve.

**Fix.** They do. The 4 MiB lasted for only about 345 databases, so while the reserve is in use, each copied index frees its original.

**Limits.** A database without an upload has no index to free. An S3 bucket has no reserve, and a restore cannot fence the lost
cluster without a write. Both cases fail with the store's error, and lose nothing.

**Test.** The two `the_fence_of_a_restore_*` tests in `crates/page-server` cover the indexes.
