# One repeated write failed a whole restore

**Found by:** an independent tester of the operator's tools (a model).

**Symptom:** When S3 answered 500 to 1% of the index writes that took effect, no restore of 300 databases succeeded.

**Cause:** The S3 client repeated the conditional write, and got 412 for its own object.

**Fix:** After a failed write, a restore and an import compare the stored index with theirs. An epoch's claim holds a
nonce for the same purpose.

**Tests:** `fence_of_a_restore_succeeds_although_the_response_to_its_write_is_lost` in `crates/page-server`.
