# Frequent wakes cancelled every merge

**Found by** an independent tester of storage (a model).

**Symptom.** 416 wakes left 417 layers.

**Cause.** Each wake issues a generation, which dropped the uploader with its merges.

**Fix.** The next uploader in the same process continues them, if the newest index is still its predecessor's. No other
uploader can then have deleted their objects as orphans.

**Test.** `a_merge_outlasts_the_generation_that_began_it` in `tenure-page-server`.
