# Restoring a million databases

## Problem

With the [shared catalog](shared-catalog.md), a restore of a million databases was unfinished after 330 s. It wrote a synced index for each
database, also for those without an object, through one page server. It computed on the threads that send heartbeats, and any election failed it.

## Fences

| Option | Result |
| --- | --- |
| Skip a database that has no object and no log | Its acceptors may all be lost while an upload is in flight. The next restore would also take its log for another copy's. Not built |
| One marker for the epoch, which hides all older indexes | Skipped and deleted databases keep older indexes that a later restore needs. Not built |
| One list with every database's index version | Saves the write for databases with data too, but every deletion and rollback check would have to resolve the alias. Not built |
| **One list of the databases without objects** | Chosen. A page server reads it only if a database's newest index is of an earlier epoch |

The other requests go to every page server. One that fails or takes 10 s gets no more, and the first page server repeats the request.
The gain of that was not measured by itself.

## Memory and snapshots

| Change | Gain |
| --- | --- |
| A snapshot keeps a clone of the state, and is encoded into its file in parts | The encoding, 236 MB. Reading the file to send it was rejected, since a corrupt one would block a follower |
| Three lists of an entry take one word each | 128 bytes each, computed from the allocator's size classes |
| A snapshot follows half as many entries as there are databases, at least 20,000 | At 1,000 wakes/s, snapshots were 23% of all samples in a 3 s profile, and none afterwards |
| A log of over 32 MiB is snapshotted and purged | The restore's commands would otherwise stay for 25,000 more entries |

## Numbers

One run with a million databases, 10,000 with data, and two page servers, on a saturated 32-core machine: 910 MiB on the largest controller
(1,310 before), a backup in 3.3 s, and a restore in 30.6 s. There was no unplanned election, and no command waited 50 ms for the catalog's lock.

## Left

- A million databases that all have objects were not run. Each still costs a listing, two reads and a write.
- The leader buffers a restore's body, the command line buffers a backup, and a snapshot is whole in memory during its transfer.
- The last step is one command. It runs on a clone, and later commands wait for it.
- 30 s after the restore, one controller had returned to 900 MiB, and the others had 1.6 and 1.8 GiB. The guess is memory that the allocator keeps.
