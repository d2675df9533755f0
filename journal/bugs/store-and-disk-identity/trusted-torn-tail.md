# `trust-disk` took a damaged last write for a torn one

**Found by** the developer (a model) of [the previous fix](trusted-corrupt-last-segment.md). The next developer (a model) found the same in controllers.

**Symptom.** An acceptor loses power, and an entry of its last 100 ms is damaged. Or a controller's last log frame is damaged, even without
a power loss. The node drops it, suggests `trust-disk` and accepts it. What it had acknowledged can then be lost.

**Cause.** Such damage leaves the same bytes as a write that was never synced, and the node assumed the harmless case.

**Wrong guess.** That a fix must tell the two apart, which takes a second sync before each reply.

**Fix.** Neither is trusted. Both roles write zeros after their last entry, so other bytes there show a torn or damaged write. The node
records that in a marker file, and refuses `trust-disk` until it has caught up. The marker is not `logs.incomplete`, which also affects elections:
a power loss can tear a write on all three acceptors, and they must still elect a writer by themselves.

**Cost.** No sync is added. After a write that was really torn, the operator must start the missing node or an empty replacement. The same holds for about one
acceptor restart in 1,000, whose journal ends within 4 bytes of a block boundary in a recycled segment.

**Limit.** A disk that returns exactly its earlier contents for the whole last write is an outdated disk, for which the operator vouches. If a
disk has no space for the empty marker, only that start refuses.

**Tests.** `corrupt_last_entry_is_not_trusted_after_a_power_loss` and the test after it in `crates/acceptor/tests/damaged_disks.rs`, and the two
tests of a torn tail in `tests/recovery/trusted_disks.rs`.
