# Uploads beside commits

## Problem

In long runs the worst window's p99 was 110 ms, and the spikes coincided with uploads. I expected the disk to be the cause.

The runs here had `tenure up --compute small=2` and the load on one eight-core virtual machine. Those machines differ by a factor of
ten in their p99, so only figures from the same one compare.

```sh
tenure-bench soak --databases 20 --rate 14000 --indexed --zipf 0 --sessions 600 --statements named --window 2
```

## Causes

**All databases uploaded at once.** With everything on tmpfs, at 20,000 commits/s, the p99 still rose from 6 to 61 ms. Databases that
start together and write at one rate reach the upload size together, and merge together. Two page servers then ran up to 40 threads,
and 40% of their CPU samples were the kernel zeroing fresh pages. Each database now has its own offset in the upload size.

| p99 of the median / the worst window of 2 s, in ms, over 100 s | Machine 1 | 2 | 3 |
| --- | --- | --- | --- |
| Before | 24 / 162 | 61 / 437 | 8 / 57 |
| Uploads of 14 MiB, and [fewer requests](store-requests.md) | 26 / 130 | 77 / 313 | 9 / 20 |
| And offsets | 25 / 58 | 55 / 95 | 6 / 12 |
| **And a sync for each 512 KiB** | 19 / 49 | 88 / 341 | 5 / 11 |
| And a pause as long as each such sync: not kept | 18 / 30 | 101 / 366 | 10 / 32 |
| Instead, freed memory is kept for 60 s: not kept | 20 / 35 | 46 / 138 | 5 / 23 |

**One sync of a whole layer held up the acceptors' syncs.** That is lost in the noise above, so it was timed alone: 1,000 direct
writes a second with a sync, beside a file of 14 MiB every 0.7 s. Cells are the p99 in ms of three runs.

| The file is synced | Machine 1 | 2 | 3 |
| --- | --- | --- | --- |
| No file | 3.0 / 1.0 / 2.3 | 5.6 / 4.9 / 5.1 | 0.7 / 0.7 / 0.5 |
| Once | 6.3 / 4.3 / 3.9 | 7.0 / 9.0 / 8.6 | 0.7 / 1.2 / 1.4 |
| **After each 512 KiB** | 2.9 / 1.7 / 1.2 | 5.2 / 5.7 / 5.8 | 0.7 / 0.7 / 0.7 |
| After each 128 KiB | 1.2 / 2.2 / 2.1 | 6.1 / 5.7 / 6.8 | 0.5 / 0.6 / 0.7 |

## Thirty minutes: no difference shown

Four of the quieter machines ran both builds for 30 minutes, two in each order, with windows of 20 s. Each run verified 25 million
commits. The goal was a worst window within three times the median one, and within 10 ms.

| Median / worst window's p99, ms | Machine A | B | C | D |
| --- | --- | --- | --- | --- |
| Before | 7.0 / 19 | 12 / 48 | 13 / 40 | 14 / 57 |
| Now | 8.0 / 23 | 17 / 35 | 17 / 56 | 8.5 / 30 |
| Before, only windows with under 2% of steal time | 6.5 / 15 | 10 / 17 | 12 / 18 | 11 / 18 |
| Now, the same | 7.8 / 16 | 11 / 22 | 12 / 15 | 8.3 / 13 |

**The 10 ms are missed everywhere, and the ratio on two machines of four.** In all eight worst windows the hypervisor took 11 to 23% of
the CPU time, and a window's p99 correlates with that share (0.56 to 0.94). At 700 commits/s for each database, the earlier build's spikes
are also too short to set the p99 of 20 s after the first minute. The run needs a machine that has its cores to itself and carries 60,000 commits/s.

## CPU

Following costs little for each record, but each pass of an acceptor's feed wakes both page servers. Passes were 4 ms apart. They are now
20 ms apart, and 4 ms for a while after a page server reports that a read waits. Three alternating runs of 100 databases at 60,000
commits/s, on a busy 32-core machine:

| Passes | Page servers, µs for each commit | Acceptors |
| --- | --- | --- |
| 4 ms | 4.0 / 3.2 / 3.1 | 18 / 21 / 19 |
| 20 ms | 2.2 / 2.0 / 1.9 | 27 / 17 / 21, within the noise |

Before that change, a third of the samples were the first touch of growing memory. Three smaller changes were not measured alone: a merge
tracks no byte sources once it has an image, an object's buffer is allocated once, and the feed looks up its counter once.
