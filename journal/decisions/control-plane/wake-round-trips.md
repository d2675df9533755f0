# The round trips of a wake

## Problem

On many machines a wake took 124 ms to its first row, against 10 ms on one. A round trip there is 2 to 3 ms on an idle
network, and a read of SeaweedFS takes two of them. These steps ran in sequence, for a database of 5 MB whose client
reads one row through an index:

| Step | Round trips | Syncs | Store requests | Now |
| --- | --- | --- | --- | --- |
| Credentials | 1 | | | |
| The route request, the catalog's commit and `Start` | 2 | 1 | | |
| The index, beside that commit | | | 1 listing, 1 read | No listing if the page server remembers the name |
| The startup image, beside the election and its syncs | 1 | | About 5: down a layer's tree to page 1, and again to the roots | None |
| The writer's report, and the route | 1 | | | |
| `Attach`, `Open`, and the lease's confirmation | 3 | | | 2 round trips |
| The statement | 1 | | | |
| Its misses: index leaf, table interior page, table leaf | 3 | | 3 to 5 | 2 misses, with one read each, or none from the disk cache |

I expected the control path to dominate, but the object store did.

## Changes

Each cell has the median or the p99 in ms of each storm, from the slower of two load machines. A storm had 280 wakes in
10 s on 15 otherwise idle virtual machines. The builds ran one after the other on the same machines, not alternately, and
the last two also have unrelated changes.

| Build | Page servers | Session open, p50 | First row, p50 | First row, p99 |
| --- | --- | --- | --- | --- |
| Before | Restarted | 72 / 68 / 67 | 105 / 101 / 99 | 214 / 182 / 233 |
| The top of each layer is preloaded, the uploader starts lazily, and reads skip gaps over 256 KiB instead of 1 MiB | Restarted | 62 | 92 | 172 |
| The startup pages are in the index | Restarted | 34 / 34 | 60 / 62 | 89 / 87 |
| `Open` follows `Attach` at once | Restarted | 32 / 30 / 29 | 63 / 59 / 57 | 112 / 92 / 85 |
| The index's name is remembered, and a stop's layers stay on the disk | Running since the stops | 26 / 28 / 29 | 39 / 42 / 42 | 120 / 232 / 135 |

The last row's percentiles of the first row are over both load machines. Its p99 is worse, and I did not find out why.
[The peak](../../measurements/peak.md) has the figures under load.

A stop now pays for the reads that a wake saves, and its index grows by the pages: about 50 KiB here, and 640 KiB at
most. It takes no further PUT.

## Not built

| Option | Objection |
| --- | --- |
| The startup image as an object of its own | One more PUT for each stop, and one more kind of object to delete |
| Preloading at the credentials request | A client without a password could make page servers read the store |
| Reading all of a small database at its wake | 1.3 GB/s in a storm |
| Sending the route before the election | Gateways take a route as proof that older writers can no longer commit |
| A lease without the acceptors' confirmation | A deposed writer could grant one that its successor lacks |
| The index's name in the seal | It would save the listing after a page server's restart too, but changes the catalog's format |
