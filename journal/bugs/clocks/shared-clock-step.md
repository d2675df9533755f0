# A clock step that all nodes shared deleted retained history

**Found by** the developer (a model) of the fix for [one wrong clock](retention-clock.md).

**Symptom.** After the clock of a one-host cluster stepped a day forward, a branch of a state that was seconds old got 410.

**Cause.** All four clocks that a collection compares were the same clock.

**Fix.** The catalog's usage clock already ignored steps of over 30 s, which protects a deletion's grace period. The catalog
now records each forward step, and the leader subtracts those of the last retention period from the time that it sends
with a collection. Comparing with the page server's monotonic clock was rejected: it misses a step across a reboot.

**Cost.** An outage looks like a step, so it delays expiry, by one period at most. So does a restore. Steps of up to 30 s
were [fixed later](small-clock-steps.md). The catalog has a new field in cluster version 4, of at most 256 entries.

**Test.** `a_clock_step_that_all_nodes_share_expires_nothing` in `tenure-controller`. It replaces the page server's expected
failure of that name, which sent the stepped time itself, in a request that another test requires to expire history.
