# Replicating the catalog

## Problem

The catalog issues terms, so losing one committed entry can give two writers the same term. Raft
prevents that only if no disk forgets, and Tenure lets one controller's disk come back empty, outdated
or corrupt. `openraft`'s `allow_log_reversion` keeps the leader from panicking then, but its own FAQ
says that it adds no safety.

## Restart rules

Every start probes both peers, adopts the highest vote, and takes the highest last log id as a floor for
campaigns and votes (`raft/restart.rs`). With the vote check removed,
`erased_member_does_not_elect_a_lagging_member` elects the lagging member, as the FAQ predicts.

Four points came up while writing the rules down as code. They are reasoning, not model checking.

- **A fixed floor can deadlock.** A probe must report unsynced entries, because a leader replicates
  before it syncs. If two members take their floor from such an entry and its holder then crashes, no log
  reaches the floor. So a member keeps probing while it is below the floor, and a later response replaces
  an earlier one. That is no weaker than restarting again.
- **A lone controller refuses a corrupt disk.** Starting empty would reissue database ids and terms.
- **Trust never applies to an empty disk,** and still uses the peers that do respond. It gains
  availability when one controller is down and another restarts, and can lose commits if the operator is
  wrong. It began as a flag, which a unit file would have kept for every later start. A marker file
  would survive in a disk snapshot, exactly the case that it must not cover. It is now a call to the
  waiting process, and is stored nowhere.
- **Votes do not prevent initialization.** The first rule required no vote and no log on any member. If
  member 0 lost its disk after a peer had voted for it, nobody initialized again. No log anywhere already
  proves that nothing was committed. `Raft::initialize` refuses a node that has adopted a vote, so member 0
  writes the first entry itself.

## Replacing a member at a new address

| Option | Verdict |
| --- | --- |
| Host names only | Works, but needs DNS |
| Restart the other two with a new list | Each restart leaves no majority while the third is still catching up, and every node has the list |
| Raft membership change | The restart rules would have to probe a set that a rolled-back disk may have forgotten |
| Keep the member's index, and let its first probe move it | Chosen |

To Raft the replacement is a member with an empty disk. It starts only once both peers have answered, so
both have switched by then. The danger is two processes with one index: a peer moves a member only if
the old address does not answer, and then refuses calls from it. That fence is in memory, so a paused
predecessor and a peer restarted with the old list could still pair up. The procedure rules out both.

## Late registrations

A dead process's `Register` could arrive after its successor's and leave the node `down`. A
compare-and-swap on the incarnation prevents that too, but a restored catalog needs running nodes to
register again anyway. So a probe names the catalog's incarnation, and a node that has a lower one
registers again. The simulator then found that such a compute node was never swept for its old writers,
because sweeps began only when a node came up. A late registration from another address is still not
repaired, since the live process is never probed; restarting it helps.

## Log

One append-only file with one checksummed frame for each sync. No embedded store was tried: the whole
retained log fits in memory, so the file needs no index. With one frame for each sync only the last frame
can be torn, so a bad frame before a good one is corruption. Damage to the last frame looks like a torn
write; the restart rules repair that on three controllers, and a lone one [syncs an empty frame after it](../../bugs/store-and-disk-identity/raft-durability.md).

## Snapshots

Serializing the live state holds its lock for as long as that takes, and cloning it is also linear. A
snapshot is instead built from the previous snapshot plus the commands since, on a private copy. Apply
never waits. The price is a second copy of the state during the build, and the encoded snapshot in memory.
The two alternatives were not measured.

## Figures

Three replicas of a list of strings in one process, on loopback and one disk, at `opt-level = 1`, on a
shared 32-core machine. One run.

| Measure | Result |
| --- | --- |
| Leader stopped to new leader ready, 8 times | 696 to 843 ms |
| One proposal at a time | p50 0.80 ms, p99 1.09 ms |
| 400,000 proposals, 1,000 at a time, snapshots growing to 27 MB | 5.4 s; median batch 12 ms, slowest 51 ms; no election |
| 20 s of proposals beside 32 spinning threads, all on 2 cores | no election |

A follower waits `election_timeout_max` (the leader lease) *plus* its random timeout, so 250 to 450 ms in
the configuration means 700 to 900 ms.
