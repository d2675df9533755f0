# A rehearsal took the live store

**Found by:** an independent tester of the operator's tools (a model), and one of the cluster.

**Symptom:** A rehearsal took the store of a cluster without a leader, and after the live restore a stopped database had
the rehearsal's `DELETE`. On the store of a running 0.1.0 cluster, it wrote indexes that the cluster could not read.

**Cause:** A page server objected only if its leader answered. The check for two histories needed untrimmed records. A
store without an owner had no check.

**Fix:** A page server objects unless its controllers have another catalog, or they are silent and the restore has
called it. A restore names each database that was extended or deleted in an epoch that neither the backup nor any log
has seen. For a store without an owner, the backup's page servers must be upgraded or their ports closed, unless the
cluster's own acceptors take part.

**Rejected:** Telling a copy of a 0.1.0 store by its modification times, which `cp -a` keeps.

**Cost and limits:** A rehearsal beside a running 0.1.0 cluster needs an `owner` line in the copy. A 0.1.0 cluster on
loopback addresses is invisible from another machine, so on S3 or a network file system its store always needs that line, also if the new cluster has the same ports.
The file system's type comes from `statfs`. No test mounts such a file system. A rehearsal on the store of a stopped cluster is [undone](rehearsal-outlasts-restore.md).

**Still open:** A directory on this machine's disk, which another machine or container mounts, looks like a copy. An attempt treated loopback addresses as unknown for every store.
That refused `tenure up --restore` on a copy of a stopped local 0.1.0 cluster's store, which is the documented rehearsal, and would refuse every restore of such a cluster without its acceptors. It was undone.

**Tests:** `tests/recovery/rehearsal.rs`, and the test in `crates/controller/src/driver/store_takeover.rs`.
