# No cluster version below 4

**Problem.** A cluster could run this build at version 2 or 3 for as long as nobody ran `cluster upgrade`. It then wrote no
acceptor, access or term record and checked only a sample of a moved store, so several losses stayed possible. Forty comparisons
and 136 annotations served those versions.

**Decision.** `VersionRange::SUPPORTED` starts at 4. A leader whose catalog is older proposes nothing but its upgrade: one `SetBuild` for
each node whose recorded build lacks version 4, and then `RaiseVersion(4)`. A process without that version fails the handshake, so it is
a node that is cut off, which the fencing rules cover.

| Option | Result |
| --- | --- |
| A new command that forces the raise | One step, but a controller of 48f26e56 cannot decode it, and each rule of `Catalog::apply` stays for ever |
| Raise to the newest version | It saves the operator one command, and removes the rollback to 48f26e56 |
| Require an upgrade through 48f26e56 | No code, but a stopped cluster must open directly |
| Force a Raft snapshot, and delete the nine comparisons in `Catalog::apply` | The old log must be applied once to build that snapshot, so they stay. `apply-2.txt` and `apply-3.txt` still pin them |

**Wrong guess.** Four known issues were expected to end with the old versions. Only the one on a store that moves before
`cluster upgrade` did. The other three concern what an earlier release never recorded, and no node or object has the evidence:

| Case | Two histories with the same surviving bytes |
| --- | --- |
| A branch of an earlier release is newer than the backup, and the catalog and all of its objects are lost before the upgrade | That branch was never created. It has no log until it is written |
| A restore test uses the live directory of a 0.1.0 cluster on another machine's loopback addresses | That cluster ran on this machine and has stopped. An idle page server of 0.1.0 neither locks nor writes |
| A 0.1.0 cluster is upgraded with the store of another with the same ids, generations and LSNs, after a Raft snapshot | The store is its own. The snapshot has purged the times, which were the only difference |

Refusing the last two would refuse every restore and most upgrades of 0.1.0. All three need a lost object or a wrong
`--object-store`, so [the manual](../../../docs/upgrading.md) has them as steps.

**Tests.** `tests/recovery/stopped_upgrades.rs` runs the binary of 48f26e56 at versions 2 and 3, and kills every node after each step.
`tests/storage/formats.rs` starts on the directories of all three releases.
