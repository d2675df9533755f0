# `trust-disk` accepted a journal with a corrupt last segment

**Found by** the developer (a model) of the fix in `bugs/store-and-disk-identity/trusted-corrupt-journal.md`.

**Symptom.** Replay dropped the synced entries from the damaged one on, and did not mark the directory incomplete. `trust-disk`
could then lose acknowledged commits. The same held for a log with a gap, as after the loss of the first segment, and for a disk too
full for the marker.

**Cause.** Replay took any entry of the last segment that does not verify for a torn write. Nothing said how far the journal had been synced.

**Fix.** The writer puts that position and its first segment into `synced.end` after each sync and before the replies. Replay marks the directory if it
starts later or ends earlier, or if a log lacks a record. On a full disk it waits until the marker is written.

**Rejected.** A valid entry after the invalid one proves nothing, since a power loss can persist a batch's blocks in any order. A
false alarm is not harmless either: after a power loss it could hit all three acceptors. A marker inside the segment shares the fate
of a truncated or zeroed tail.

**Regression.** An independent tester of this fix (a model) found that an acceptor that was upgraded on a full disk could not create
the file, and so never made the trims that free space. It now goes on without the file until that can be written
(`earlier_releases_directory_on_a_full_disk_still_releases_segments`).

**Limit.** The file is synced in the background, so after a power loss it can be about 100 ms old. [A later fix](trusted-torn-tail.md) covers
the entries of that time.

**Cost.** One buffered write of 24 bytes for each batch. In the background, up to ten more syncs a second and one for each
released segment. Earlier releases ignore the file.

**Tests.** `corrupt_last_segment_marks_the_directory_incomplete` and those after it in `crates/acceptor/src/journal/tests.rs`, and
`crates/acceptor/tests/damaged_disks.rs`.
