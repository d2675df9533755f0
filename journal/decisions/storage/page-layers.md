# Page layers

## Problem

A hot database logs about 450 KB/s, which is 39 GB for a day of history, whether it holds 5 MB or
10 GB. Every LSN of that day must be readable with a bounded chain. Nearly all reads are at the newest
LSN, and most of those come from a wake, when the page server has nothing cached.

## Options

Only the last was built. The figures for the others are arithmetic.

| Option | Why not |
| --- | --- |
| An LSM tree of all deltas, with image layers | Each merge rewrites history that almost nobody reads, so the day's 39 GB is written once for each level. An image needs its base page, so creating images reads old layers at random |
| Append-only segments under a copy-on-write page map | A read goes straight to its chain, but the map of a 10 GB database is 20 MB. One 8 MiB upload of random updates touches every leaf of it |
| A full image every so often | Right for 5 MB. For 10 GB, either the image dwarfs the log or the chain crosses a thousand uploads |
| History that is never rewritten, plus summaries | Chosen |

The deciding observation is that our deltas only overwrite byte ranges, so they compose without the
page: the net delta is the union of the ranges under the last checksum. Three things follow.

- A merge keeps one net delta for each page and leaves the history where it is. It writes at most
  about the size of the database, however long the range.
- An upload bounds chains without reading anything, by starting each further leaf of a page with a
  net delta. A lookup is then one leaf for each layer.
- Images need no separate format or schedule. They are what composition yields from LSN 0.

The price is space. Summaries stay for the retention period like the history, so stored bytes are the
log times the write amplification below.

## Merge policy

A model in `policy/tests.rs` runs the real policy over 20,000 uploads of 6 MiB, spread uniformly over
the database, which is the worst case for net deltas. Each cell is the deepest stack and the bytes
written for each byte uploaded.

| Size ratio | 5 MiB | 500 MiB | 10 GiB |
| --- | --- | --- | --- |
| 1 | 4, 1.28 | 9, 4.09 | 12, 6.42 |
| **3** | 4, 1.28 | 10, 3.62 | 16, 5.44 |
| 7 | 4, 1.28 | 16, 3.09 | 16, 5.69 |

I expected 7 to write least everywhere. At 10 GiB it writes more than 3, presumably because the stack
keeps reaching the depth of 16, where the ratio falls to 1. The running page server wrote 1.37-1.38
for 5 MiB databases, of which the layer format alone is 1.07. The larger sizes are modelled only.

## One object for each layer

Splitting a large layer by page range would put a list proportional to the database into the index.
Instead a layer is one B-tree, streamed in parts (see `page-deletion.md`), with its root's pointer and checksum in
the index. Opening it takes no request. A cold startup image read 286 KiB in 1.6-2.0 ms at 5 MiB,
659 KiB in 2.2 ms at 512 MiB and 838 KiB in 3.7 ms at 2 GiB; it grows with the stack's depth. For 10 GB see
`page-long-runs.md`. The cost is that a merge of the bottom layer is one long task. It has its own concurrency
limit, and uploads and smaller merges go on above it.

Layers of a stack are read concurrently, even though an image in a newer layer makes the older blocks
useless. On S3, a sequential search would add a round trip for each layer.

## The archive

The first design listed every layer in the index. A database that writes one row a minute would then
rewrite about 100 KB of index for each 2 KB layer by the end of a day, and every wake would read it.
Embedding each summary's inputs in the summary fixes that, but chains the bottom layers, and makes
garbage collection a traversal. One archive object, rewritten once for 64 superseded layers, does as
well with less code.

## Ingest

Ingest checks a record's framing and copies it into a 64 KiB segment. Segments are indexed by the first
read that needs them, since the writer caches the pages that it has just written. Following costs
0.55-0.84 µs for a 146-byte record in messages of three, and 0.84-1.06 µs in messages of one. With
uploads and merges it is 1.2-1.8 µs. The machine's load average was 30 to 80 on 32 cores, and a profile
was flat, so I stopped there. An eager index was not measured.

The chain in memory has no images. The upload size bounds it, or the memory limit while uploads fail.

## Local disk

The cache is one file written as a ring and indexed in memory. Pointers carry checksums, so a torn,
overwritten or corrupt block is a miss, and the cache needs no sync, lock or recovery, and one
descriptor. It does not survive a restart, which costs a cold start on S3.

## Bulk loads

A merge needed four layers, so a load, a full `UPDATE` and a `VACUUM` left three copies for ever. A history layer on the stack also kept every delta,
which `net_size` does not show. A collection now merges the expired layers whose objects exceed 1.4 times the database. A branch counts only its own
layers, or it would copy its ancestor. The summary of a single layer must sort before that layer, or each collection would drop the summary instead.

Merging layers of new pages frees nothing, and its inputs stay for the retention period. With a ratio of 7 for those, the model writes 3.45 bytes for
each byte of a 10 GiB load in 14 MiB uploads, at a depth of at most 19, and 2.77 in commits of 48 MiB, at 17. A real load of 1 GB in such commits left 1.8 GB.
[A later change](ten-gigabyte-rewrites.md) replaced that ratio.
