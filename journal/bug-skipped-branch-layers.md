# A skipped branch lost its ancestor's layers

**Found by** an independent tester of the storage fixes (a model).

**Symptom.** After a restore with `--skip-damaged`, the cluster deleted the layers that the skipped branch borrowed.
With its index put back, every read got 58030.

**Cause.** Pins existed only in catalog entries, and a skipped database has none.

**Fix.** The catalog keeps a skipped branch's pins, from its index and the backup, until it is restored or has a
tombstone. Later backups carry them. That missed a branch with neither a readable
index nor an entry in the backup. So a branch also writes its pins to `branches/<id>`, by which a restore finds it and reports it as
damaged. A branch of an earlier release has no such object, and needs a backup that is newer than it.

**Cost.** One PUT for each branch. A command and a catalog field in cluster version 4. A restore into a catalog of version 3 refuses to skip a branch.

**Test.** `tests/recovery/skipped_branches.rs`.
