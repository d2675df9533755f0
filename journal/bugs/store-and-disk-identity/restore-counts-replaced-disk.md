# A restore counted a replaced disk that had no record

**Found by** an independent tester of the restore fixes (a model).

**Symptom.** An acceptor's previous disk took part in a restore while its replacement was down, and a commit whose other copy
was gone was lost.

**Cause.** The store [recorded only changes of address](restore-counts-restarted-replaced-acceptor.md), in the background.
That missed a replacement at the same address, one from before the upgrade, and one that voted while the store was down.

**Fix.** Each data directory has a random `disk.id`. From cluster version 4 the store has every acceptor's ids, and a disk that
replaces another stores no commit until it is among them. A restore refuses a former disk, and an unknown one that has counted.
Each record has its revision in its name, so a late write hides no newer one.

**Wrong guess.** An unknown disk is not always older: it may have joined a restore on another copy of the store. An existing test
showed that, and the epoch of the disk's logs tells the two apart.

A tester (a model) showed that a start on empty mount points is recorded too. The error then advised starting those empty disks, which
would lose commits. The record cannot tell whether a disk went on to acknowledge any, so the error now describes both cases.
Disks that stay empty and `recovering` are [no longer recorded](empty-mount-replaces-disk.md).

**Cost.** While no page server can write to the store, an acceptor on a new disk stays `recovering`. A restart on the same disk
needs one more call to the leader, and no store. Each new leader writes one object for each acceptor. A current disk that loses its
`disk.id` while the catalog is lost is refused, and the error has the override.

**Without a record.** A catalog that is lost before version 4 leaves none, and a store can lose `acceptors/`. The last release needs no new term
for a replacement, so the surviving disks, the store and the backup can be the same as if it had never happened. With all acceptors, one outdated disk does
no harm. So the restore refuses an unrecorded disk only if one of the backup's acceptors is absent or has lost its logs, or some log lacks a copy. That is the
state in which a live cluster waits for `trust-disk`, and the operator answers likewise, with `--trust-disks`. The restore cannot check that answer.
It costs every such restore a second command, also with current disks. So does a catalog that is lost in a new cluster's first 250 ms, before its first records.

**Still open.** The lost acceptor can leave no sign: it had no database in the backup, and the survivors either never saw its logs or include a former member
that still has them. Refusing that too would refuse every restore before version 4, also one with all acceptors intact.

**Tests.** `tests/recovery/replaced_acceptors.rs`.
