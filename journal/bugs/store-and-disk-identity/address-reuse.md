# A node was known only by its address

**Found by** independent testers of storage, of client histories and of the operator's tools (models).

**Symptom.** An acceptor that restarted at another's former address supplied both nodes' votes and acknowledgements, and
commits vanished with every disk intact. A shifted `tenure up --base-port` was enough. A pending `Remove` dropped a live
log on the wrong acceptor. A gateway obeyed another's drain or replacement, and its answer to the other's probe counted
as that one's exit, so two clients held one advisory lock.

**Cause.** No connection checked who had answered. A compute shard also kept one address for each acceptor, which any
writer overwrote, even a candidate with an outdated membership, and kept its connection when that address changed.

**Fix.** The server states its node, cluster and incarnation in the handshake, under its proof. The client sends its own
proof only to the node that it means, also through a relay. The controller's calls also name the catalog's incarnation.
A probe that meets another node counts as silence. Every role refuses another cluster, except for what a restore needs.
A shard's links are keyed by id and address.

**Rejected.** An id in `Vote` alone leaves `Remove` and every other call. A longer preamble cannot be sent before the
server's version is known, so it would have ended the rolling upgrade.

**Cost.** 24 bytes in a handshake, and no round trip. Each append hashes an address more. A process of the previous
release does not identify itself, so the check is complete only once every node runs the new build.

**Tests.** `crates/rpc/tests/identity.rs`, `crates/compute/src/acceptor_links/tests.rs` and `tests/recovery/node_identity.rs`. The simulator swaps acceptors' addresses,
and without its model of the check, 10 of the first 325 seeds fail.
