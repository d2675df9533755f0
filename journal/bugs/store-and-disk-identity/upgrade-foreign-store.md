# An upgraded cluster adopted another's store

**Found by:** an independent tester of the operator's tools (a model).

**Symptom:** Two 0.1.0 clusters ran the same script. One was upgraded with the other's store, and returned the other's
rows.

**Cause:** Ids, generations and LSNs were all equal, and 0.1.0 stored no random value on both sides.

**Fix:** Both sides do have times. A database's last commit must lie between its creation and its seal in the Raft log. If a
snapshot has purged the seal, the oldest retained entry is the upper bound. For an awake database, the acceptors' record at that LSN
must have the same time, or their next record no earlier one.

The first version of that check missed 5 of 12 runs: a page server could ask before any registration had given the catalog version 4, without
which a message has no times. The leader now makes it ask again.

**Cost and limits:** Clocks that differed by over 100 ms can cause a refusal, whose notice has the override. An awake database whose whole log is trimmed has no upper bound. Clusters that ran within 100
ms of each other still pass.

**Times are no proof:** After a snapshot, nothing has the time of a creation. What the two catalogs still differ in, such as
password salts and registration nonces, never reached a 0.1.0 store, and the store's nonces never reached the catalog. Acceptors keep only terms and LSNs of a trimmed log, and a
page server's cache has no names and may be empty. So no
check can refuse an earlier twin's store and accept the cluster's own. Both are now refused until the operator passes `--adopt-store`, which costs one flag at one start.
The comparisons still apply with it. `tenure up` passes it for the store inside its own data directory.

**Tests:** `store_of_an_identical_cluster_is_refused_for_the_time_of_its_commits` in `crates/controller/tests/planner`, and
`a_store_without_an_owner_is_unchanged_until_the_operator_adopts_it` in the suite `storage`.
