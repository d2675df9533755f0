# Restoring the catalog

## Problem

A backup is older than the cluster. Loaded as it is, it issues terms and ids a second time, and its seals
make acceptors discard every commit since. Those two were known at the start. Working through the
catalog's other fields showed three more:

- **Memberships are outdated.** After ABC became ABD, a commit on A and D is lost if B and C elect.
- **Pins are missing.** A branch made after the backup borrows layers that its ancestor would delete.
- **Later databases are unlisted,** so their acceptors would drop them.

## Decision

Copy nothing that orders events. The backup supplies names, verifiers, settings and node addresses.

1. Claim an epoch. It becomes bits 40 and up of every revision, and of each restored database's terms.
2. Fence every log on every acceptor at the epoch's first term, and collect its position.
3. Read each database's newest index: its end, and the objects that it borrows.
4. If the store has everything through the most advanced log, seal there. Otherwise start a writer.
5. The members are the three acceptors with the most advanced logs.

Those three may never have been a membership, and with one lost disk only the first may have the last
commit. So the fence also makes each log recover again, and the first election needs all three votes.

| Question | Rejected | Chosen |
| --- | --- | --- |
| Which epoch? | Above what nodes report: after a restart of every node, a second restore of one backup gets the same epoch | Also above an `epochs/` object that each restore creates first |
| Voided seals | A writer for every database, 40,000 at once | A new seal wherever the store is complete |
| Online or offline? | Writing the controllers' directories: the survey needs running nodes | An API call to an empty catalog, which acceptors with logs refuse to join |
| Later databases | Report and drop | Keep as `recovered-<id>` |
| Which acceptors? | Those in the backup, as the first version did: one added later is silently left out. Guessing from removed logs misses a database that lives only on new acceptors | The operator lists them |

All restored writers would have shared the id of the one command that installs them. Each starts out
lost instead, and the ordinary failover gives it an id and a term.

[Store ownership](../storage/store-ownership.md) adds how the store is chosen and fenced, and what counts as a deletion.

## Evidence

The rules are reasoning and tests on real processes (`tests/recovery`). Neither the model checker nor
the simulator restores a catalog.

| Rule removed | What the tests saw |
| --- | --- |
| The backup's seals are void | Acknowledged rows were missing |
| Members are chosen by their logs | Acknowledged rows were missing |
| Pins are read from the object store | The branch could not start once its ancestor was deleted |
| The epoch is above those in the object store | The second restore failed: the acceptors had promised later terms |
| The fence makes logs recover again | Nothing, because each test that loses a disk also restarts the other holders. An acceptor test now checks the flag, but no test stages that election |

With 40,000 databases, 2,000 of them awake, a backup took 0.38 s and 11.7 MB, and a restore 7.1 s: one
run of a release build, with a directory as object store, at a load average of 110. It reads one index
for each database, 128 at a time. S3 was not measured.
