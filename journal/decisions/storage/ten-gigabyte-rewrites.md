# Disk space and time for rewriting 10 GB

## Problem

A load, two indexes, `DROP COLUMN`, a full `UPDATE` and `VACUUM` peaked at 10.2 GB for 1.5 GB, and the `UPDATE` took 101 s. The guesses were late trimming and
late deletion of spill files. Both were wrong: the acceptors held 0.4 GB throughout. Worse, the run hid the largest cost, since its table fit the cache.
[Results](../../measurements/ten-gigabytes.md).

## Space

| Cause | Change | Its own gain |
| --- | --- | --- |
| An uncached page was logged whole | A staged commit fetches previous versions, and backs off if that fails or saves little | `DROP COLUMN`, the `UPDATE` and two indexes added 6 GB with their merges. Whole pages would be about 20 GB before any merge |
| Merges rewrote loaded pages two or three times, and all of them again after a ninth had changed | Appended layers count as one, and merge 15 at a time | 1.5 GB left 2.2 GB instead of 3.5. The model for 10 GiB writes 1.99 times the load instead of 2.77 |
| `VACUUM` journaled every page | It has no savepoint, so its journal is discarded | Two copies of spill instead of three |

The deeper stack has a price. Its depth in the model rose from 19 to 30, and at 1.5 GB the first cold reads took 10-12 ms instead of 3-6, with twice the requests.

| Not built | Why |
| --- | --- |
| Spilling deltas instead of pages | Reading a page back would need its base |
| Merging the suffix with the fewest bytes for each layer, at a depth limit | A large load would leave few levels for later changes, which would be rewritten dozens of times |
| Discarding every statement's journal | Exception blocks and failed inner statements read it |

## Time

An update of an indexed column changes a random index leaf for each row. Each change read a spilled page and wrote it again. Such pages now take up to half of the
page cache. At 1.5 GB that alone gave 79 s instead of 101. I expected far more, but copies and allocations of cold memory dominate: at 10 GB a row still took 24 µs.
So those pages are also overwritten in place. Sorting a statement's index changes would remove the random access, but changes when SQLite checks constraints, and was not built.

A scan's read-ahead skipped every recently written page, even one that a page server had long ingested. A scan of 2,000 pages, half of them written, took 1,006 fetches, and now under 100.

## Neighbours

In three updates of three, a neighbour's slow commits began after 29-32 s, when the machine's dirty pages reached 8 GB and the kernel wrote them in bursts.
Appends beyond 256 MiB of a spill file now start their own writeback, with about 512 KiB in flight. The first commit over 60 ms then came after 77-99 s, and the p99 of a neighbour's
queries fell from 33-61 ms to 10-13. The statement took about a quarter longer, and the gain for commits was within the noise. `fdatasync` would also write the blocks that keep being overwritten.

Truncating a spill file in steps of 4 MiB, to keep discards small, held its space for 20 s longer and showed no clear gain.

## Threads

A read of a directory store took a thread for each layer, so one page server reached its pool's limit of 128, which uploads need too. With 16 such reads and 10 operations
of the disk cache at once, two page servers had 84 threads instead of 229 at the end of the same run.
