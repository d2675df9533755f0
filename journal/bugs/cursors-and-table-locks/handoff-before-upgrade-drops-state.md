# A handoff before `cluster upgrade` changed a transaction's outcome

**Found by** an independent tester of the fleet (a model).

**Symptom.** At cluster version 5, a handoff between two nodes of this build committed a write skew through `SKIP LOCKED`. It also gave `40001` to a worker after a plain insert, and to a `READ COMMITTED` transaction for a table that it had not read.

**Cause.** The parts had the encoding of the cluster version, which lacks the scans and the tables that were read.

**Fix.** A candidate of the same release gets the newest encoding. The transaction of a late read keeps the cluster's, since any later writer may get it.

**Test.** `skipping_scans::handoff_within_a_release_keeps_the_scans_before_the_cluster_is_upgraded`.

**Cost.** None.
