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

**Cost and limits:** A rehearsal beside a running 0.1.0 cluster needs an `owner` line in the copy.
A rehearsal on the store of a stopped cluster is [undone](rehearsal-outlasts-restore.md).

**Wrong guess:** That closed ports and the file system's type from `statfs` show that no 0.1.0 cluster runs. One on the loopback addresses of a container that
mounts this machine's directory passed. A restore now takes no store without an owner unless the operator passes `--adopt-store`, and the `statfs` check is deleted.

**Tests:** `a_store_without_an_owner_is_unchanged_until_the_operator_adopts_it` in the suite `storage`, and the test in `crates/controller/src/driver/store_takeover.rs`.
