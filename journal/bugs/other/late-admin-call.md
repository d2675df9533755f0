# A forwarded admin call ran after its 503

**Found by:** an independent tester of the assumptions about disks, clocks and Raft (a model).

**Symptom:** A `DELETE` got 503, was repeated, and later deleted a new database of that name. A late `PATCH` looked like
a stale read. Separately, a deposed leader answered `store-usage`.

**Cause:** A follower answered 503 at any change of the leader, with the call still in flight. `store-usage` and `node
replace` had no read barrier.

**Fix:** The follower reads the leader's monotonic clock, sends a deadline with the change, and answers 503 only after
it. The leader checks the deadline, its process and its term before the call's first proposal. The follower repeats a
refused call with twice the time. Both reads have the barrier.

**Rejected:** Only a Raft term in the call: a follower also gives up after a timeout or a reset, within one term.

**Cost and limits:** One more round trip for a forwarded change, and its 503 takes at least 1.1 s. It needs cluster
version 4. A stop, deletion or branch that has begun can still finish after the 503, on the id that it had resolved.

**Tests:** `tests/recovery/late_calls.rs`.
