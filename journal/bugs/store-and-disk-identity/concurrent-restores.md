# An abandoned restore broke the restored cluster

**Found by:** an independent tester of the operator's tools (a model), and one of the cluster.

**Symptom:** A paused leader, a second restore or a paused page server changed the store's owner after another restore
had succeeded. A late fence blocked a newer database for ever.

**Cause:** A restore checked leadership and emptiness once, before it read the owner that its takeover is conditional
on. Its later calls named whatever catalog the controller had by then. `owner` was overwritten unconditionally. A new
database's terms start at 1, below any fence.

**Fix:** One restore runs at a time, and ends with its Raft term. It reads the owner, then confirms leadership and
emptiness, and names its own epoch in every call. The page server reads the owner again after its claim, and looks for a
later claim after its write. A late write of `owner` fails: on S3 it has `If-Match`, and in a directory it renames a
staged file that any later restore deletes first. A fence spares databases that are newer than
its restore.

**First attempt:** Only undoing the late write. Until a page server had done so, the store belonged to no running catalog.

**Cost and limits:** The manual requires only `If-None-Match` of an S3 server. Without `If-Match`, the winner's page servers still
undo the write, and register again.

**Tests:** `tests/recovery/concurrent_restores.rs`, and `late_fence_spares_a_database_that_is_newer_than_its_restore` in
`crates/acceptor`.
