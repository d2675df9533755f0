# A full bucket kept restarted page servers down

**Found by** an independent tester of the storage fixes (a model).

**Symptom.** While S3 refused writes, a restarted page server did not join, so no deletion freed the bucket.

**Cause.** The new check of conditional writes ran at every registration, and failed with its first write. No release had it.

**Fix.** On a store that has an owner, a page server refuses to join only if both of the check's writes succeed. Claiming a
store still requires the whole check.

**Cost.** If an owned store moves to a server that ignores conditions, and the check's write fails, that registration misses it.

**Test.** `restarted_page_server_joins_while_the_bucket_is_full` in `tests/storage`.
