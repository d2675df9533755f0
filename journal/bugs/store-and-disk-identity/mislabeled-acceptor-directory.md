# An upgraded acceptor's directory can get a peer's id

**Found by** an independent tester of the cluster fixes (a model).

**Symptom.** A directory of an earlier release is first started on this build with a peer's `--node-id`. A later start with the
correct id is refused. No loss was seen. This is a regression of [the fix that added `node.id`](unlisted-logs.md).

**Cause.** An acceptor records its id if the catalog lists every stored log for that id. With three acceptors, that holds for all three ids.

**Fix.** Such a directory is labeled only from cluster version 4 on. The upgrade to it needs every node to have started on this
build under its own id. A later start without the file records no id that the catalog had at another address.

The first start with a peer's id moves that id's address, so a second one saw no move and recorded the id. The directory now notes such an id
in `moved.ids` before it registers (`unlabeled_directory_survives_two_starts_with_a_peers_id`). So a directory that loses `node.id`
and changes its address at once stays without the file.

A start with both the id and the address of a peer shows no move. But the catalog has the directory's `disk.id` as the current disk of its real owner. The leader now
says so, and the directory gets no label while that holds (`unlabeled_directory_survives_a_peers_id_and_address`). Meanwhile it asks once a second.

**Limit.** A directory that has lost `disk.id` too has no identity left, so it becomes the peer's disk. The error of a later start under another id names the file to delete.

**Cost.** Until `cluster upgrade`, an upgraded acceptor starts under any id. It keeps the logs that are not listed for that id.

**Tests.** `earlier_releases_directory_is_not_labeled_with_a_peers_id` in `tests/recovery/node_identity.rs`, and the rolling upgrade in
`released_upgrade.rs`.
