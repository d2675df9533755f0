# A start on empty mount points made a restore refuse the original disks

**Found by** an independent tester of the restore fixes (a model).

**Symptom.** The acceptors started once on empty directories, and their database waited. Then the catalog was lost and the original disks were mounted. The
restore refused them until `acceptors/<node id>/` was removed. This is a regression of [the records of disks](restore-counts-replaced-disk.md).

**Cause.** A new disk was recorded as the replacement as soon as its process had registered.

**Fix.** It is recorded when a writer first sends it a log record, or when its recovery ends. Until then it may vote, since a restore's fence supersedes
every promise. A restore treats a disk without a record that has never caught up as an empty one.

**Why the remaining refusal stays.** Empty disks whose databases are all stopped are `up` at once, and can then commit. The original disks, the backup and the indexes
are the same whether they did or not, so only a write to the store before their first commit could tell. An acceptor that is `up` would then be unable to commit
while the store is full, which is an ordinary fault. The refusal needs two mistakes, loses nothing and has an override.

**Cost.** The record is written after the first vote instead of beside it. While the store is down, writers connect to a new disk and lose the connection each second.

**Tests.** `original_disks_are_restorable_after_a_start_on_empty_mount_points` and `original_disks_are_refused_once_the_empty_ones_have_a_commit`
in `tests/recovery/replaced_acceptors.rs`.
