# A skipped branch lost its ancestor's layers

**Found by** an independent tester of the storage fixes (a model).

**Symptom.** After a restore with `--skip-damaged`, the cluster deleted the layers that the skipped branch borrowed.
With its index put back, every read got 58030.

**Cause.** Pins existed only in catalog entries, and a skipped database has none.

**Fix.** The catalog keeps a skipped branch's pins, from its index and the backup, until it is restored or has a
tombstone. Later backups carry them. That missed a branch with neither a readable
index nor an entry in the backup. So a branch also writes its pins to `branches/<id>`, by which a restore finds it and reports it as
damaged.

A branch of an earlier release gets that object when a page server of this build first joins. If its index is lost before, the restore
reports every unknown database that has a directory but no index and is no import. A skipped one with unknown pins gets a wildcard pin
on each older database, which keeps the objects of earlier epochs. Listing those objects instead would not fit one command.

**No fix is possible** if the store loses every object of such a branch before that, and no acceptor has its log.
The earlier release recorded a branch only in the catalog and under the branch's own
prefix. So the backup, the store and the acceptors are then as if it had never existed, and a restore must treat both histories alike.
Keeping the layers would mean never deleting any object from before a restore, including the data of deleted databases.
Limiting that to backups before cluster version 4 would still keep the deleted data of every such cluster for good. The case needs the loss of the catalog and of objects,
so it is [beyond the fault model](../../../docs/guarantees.md#beyond-the-fault-model). A branch that has had a writer leaves a log on the acceptors, which does keep the layers.

**Cost.** One PUT for each branch, and one GET for each database at the upgrade. The wildcard keeps garbage and deleted data until the
skipped database is given up. An interrupted first upload whose acceptors are lost now needs `--skip-damaged`. A command and a catalog field in cluster version 4. A restore into a catalog of version 3 refuses to skip a branch.

**Test.** `tests/recovery/skipped_branches.rs`.
