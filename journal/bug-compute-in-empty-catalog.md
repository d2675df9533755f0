# A compute node stays in an empty catalog

**Found by** an independent tester of the cluster fixes (a model).

**Symptom.** All controllers start on empty directories, a compute node restarts, and the controllers' disks return. If the node's
incarnation in the empty catalog exceeds the real one, it stays `down`, as in the last release. In one run, presumably with equal
incarnations, it was `up` and wakes on it got `57P03`. The last release passed that case.

**Cause.** A probe names no cluster, and `fetch_incarnation_status` ignores the answer of another catalog, so the node does not
register again. The new check in `NodeListener::accept` then refuses the real cluster's calls.

**Open.** No fix was attempted. A restore needs probes to work across clusters.

**Test.** `known_issue_compute_node_leaves_an_empty_catalog_when_the_disks_return` in `tests/recovery/node_identity.rs` shows
the first case.
