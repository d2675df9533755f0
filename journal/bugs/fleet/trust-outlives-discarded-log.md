# `trust-disk` applied to a controller's log after it was discarded

**Found by** a developer (a model), by reading.

**Symptom.** By reading only. A controller that had discarded a catalog from before a restore still accepted `trust-disk`, and kept a trust from before. It could then vote with an incomplete log.

**Cause.** Whether the log had a torn tail was read once at the start, and discarding it reset only its origin.

**Fix.** The controller stops waiting for trust when the log is discarded, and forgets an earlier trust then.

**Cost.** Such a controller waits for both peers, like any other with an empty disk.

**Test.** `trust_ends_with_the_discarded_log` and `log_of_an_earlier_group_never_joins_and_is_replaced_after_a_restore`.
