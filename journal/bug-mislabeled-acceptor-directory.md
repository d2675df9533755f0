# An upgraded acceptor's directory can get a peer's id

**Found by** an independent tester of the cluster fixes (a model).

**Symptom.** A directory of an earlier release is first started on this build with a peer's `--node-id`. A later start with the
correct id is refused. No loss was seen. This is a regression of [the fix that added `node.id`](bug-unlisted-logs.md).

**Cause.** An acceptor records its id if the catalog lists every stored log for that id. With three acceptors, that holds for all three ids.

**Open.** The error now says to delete `node.id` if its id is wrong. No fix of the cause was attempted.

**Test.** `known_issue_earlier_releases_directory_is_not_labeled_with_a_peers_id` in `tests/recovery/node_identity.rs`.
