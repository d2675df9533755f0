# The longest handoff waits

## Problem

The median longest wait was 3.8 ms, but its p99 ranged from 7 to 41 ms between runs, and no freeze
exceeded 2.6 ms. The suspects were the cache copy, the drop of the old cache, page faults, new journal
segments, other roles' syncs on the one disk, and the load generator.

## Method

The figure is the worst of 3,000 requests, so an average shows nothing. On an idle 32-core virtual
machine, `perf record -a` took every context switch and wakeup, and a sample each millisecond. A script
listed each time that a thread on the commit path ran, waited for a core or waited for the disk for more
than 2 ms, with the samples of that interval. There were six runs of 20 handoffs.

| Stall | Length | Where | How often |
| --- | --- | --- | --- |
| A fault on a huge page (`clear_page_erms`) | 4-8 ms | Acceptors, compute shards, the load generator, rarely a gateway | Only in the first run, on memory that the guest had never used |
| A running thread without timer samples, so the host was not running its core | 2-6 ms | Any thread | About once a second |
| All three acceptors waiting for the disk | 2-5 ms | About 10 s into the load, and once beside a page server sorting a layer | In five of six runs |
| Copying or dropping the cache | None seen above 2 ms | | |

The first row explains why runs differed. The host backs a guest page at its first access, which took
13.5 µs for each 4 KiB and 6.0 ms (p99 9.7) for a huge page in a separate test on a busy machine. The
allocator asks for huge pages, a candidate fills a new cache, and the three acceptors store the same bytes,
so they all stall at once and a majority does not hide it. On that machine, profiles showed consecutive faults
holding an acceptor for up to 18 ms. An [earlier attempt](../../measurements/peak.md#huge-pages-no-result) had the right guess,
and lost it in the noise of a busy machine.

## Options

Three alternating runs, each with 24 handoffs on a cluster on the disk and 24 on one in memory:

| Huge pages | Longest waits of 10 ms or more, of 48 | Maximum ms | p50 ms at 3,000/s | CPU µs per commit, 100 databases |
| --- | --- | --- | --- | --- |
| In every process | 12 / 6 / 1 | 24.5 / 17.8 / 15.1 | 0.98 / 0.94 / 1.02 | 64.9 / 63.4 / 60.7 |
| In none | 1 / 3 / 3 | 18.1 / 12.5 / 26.8 | 1.07 / 0.99 / 1.07 | 69.2 / 64.7 / 66.1 |

Small pages spread the same work over many requests, and cost about 6% of CPU in TLB misses. The handoff
wait has priority, so **compute nodes, acceptors and the load generator run without huge pages.** Gateways
keep them, because their memory grows only with new sessions, and so do page servers and controllers, which
are off the commit path. `MIMALLOC_ALLOW_THP=2` turns them back on.

Faulting memory in ahead from another thread would keep both. It was not built, because the allocator does
not say which addresses it will use next.

With that choice and the [shorter cache copy](handoff-cache-copy.md), 2 of 420 handoffs had a wait of 10 ms or
more. That series had no control with huge pages.

## What remains

- The host's pauses set the median: a window of one second nearly always has one.
- In that series, 31 to 58 of each run's 250,000 journal writes and syncs took over 2 ms with no other sync
  of the cluster in progress, the longest 17 ms. At most 8 overlapped a page server's or controller's sync, and
  none the creation of a segment. The eighth handoff of a run was slow in most runs, with or without huge
  pages. That was not traced, and did not recur with one cluster on the machine.
- Those two waits, 28 and 30 ms, were each on one of two clusters that shared the disk, and were not traced.
