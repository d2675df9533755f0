# A directory store missed syncs

**Found by** an independent tester of disk and clock assumptions (a model).

**Symptom.** After a power loss, a store that had just been copied had empty files, a confirmed tombstone was gone, and
deleted objects returned, a bundle with corrupt contents. A page server could not start below a squashfs root.

**Cause.** `object_store` syncs no deletion, and only the directories that the same call creates. Retries trusted a file
that a failed sync had left. The start synced every ancestor of the store, across mount points.

**Fix.** Every write syncs all directories up to the root, and so does finding a tombstone. Deletions are synced, and a
bundle keeps a second link until then. A page server syncs the whole store before it joins. The ancestors' sync stops at
the mount point.

**Cost.** Three more directory syncs for each object, and one for each deletion, off the commit path. A store of over
256 files costs a `syncfs` at each start.

**Test.** `names_and_deletions_are_synced_whoever_created_their_directories` and
`no_directory_above_the_mount_point_is_synced` in `tenure-page-server`. They record the syncs, and simulate no power
loss.
