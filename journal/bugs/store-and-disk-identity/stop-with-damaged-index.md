# A database with a damaged index could not finish a stop

**Found by** a model, as a remainder of [the stop with a damaged layer](../other/stop-needs-startup-image.md).

**Symptom.** After a failover with a damaged index and layer, a stop and a suspension each got 503 after 20 s.

**Cause.** A stop ends by uploading the log, and an upload extends the current index.

**Fix.** The page server reports the damage, and the catalog defers the seal. The database then is `stopped`, accrues no awake time, and
stays so through a failover. Once the index is put back, the log is uploaded and sealed. An outage of the store still gives 503.

**Rejected.** A seal without the upload could lose commits, since wakes and acceptor changes rely on it. Removing the writer would leave
restarted acceptors nothing to recover from.

**Cost.** A catalog field, a command and a response in cluster version 4. The stopped writer stays on a node until the repair or the
deletion. A drain moves it by a failover (`crates/controller/tests/planner/deferred_seals.rs`).

**Test.** `a_database_with_a_damaged_index_can_be_stopped` in `tests/storage`, which also checks the rows after the repair.
