# How much of the cache a handoff waits for

[A later entry](handoff-round-trips.md) replaces the rule for deferring.

## Problem

A handoff of a 10 GB database took 83 ms, and one of 5 MB took 23 ms. The goal is within twice. The cause
was the full cache of 32 MiB, which moved in 128 messages, each after the previous one's acknowledgement.

A page that the new writer lacks costs a fetch from a page server, during the second in which the wait is
measured. So a shorter copy must not take pages from the load.

## Options

Only the last was built.

| Option | Why not |
| --- | --- |
| Only copy faster | At about 1 GB/s a full cache still adds over 30 ms, and a larger size has twice the pages |
| Always copy a fixed number of pages first | Uniform updates over a cached table would miss until the rest arrives |
| Prefetch the rest from a page server | The old writer has those pages in memory, and a drain would load the page servers |
| Serve the new writer's misses from the old one | A third source of pages on the read path, with its own timeouts |
| Copy 1,024 pages, and defer the rest if the load did not use them meanwhile | Chosen |

The order of use is the observation. If any page beyond the 64 hottest has come to the front during those
few milliseconds, the working set is wide and everything is copied first, unless the writer missed as
often anyway. Deferred pages are as of the final LSN, and the new writer skips those that it has written.

The window is short. A load that touches a cold page every few milliseconds is sometimes misjudged, and then
fetches a few pages before the rest arrives. Under 3,000 skewed writes a second, none of 42 handoffs
deferred or fetched a page.

Two smaller changes: two messages are in flight instead of one, and copied pages keep their order. Each
message used to be installed as the most recent, so a handoff reversed the order of eviction.

## Results

On 18 reserved cores of a shared 32-core virtual machine, with a shared disk. Medians of three alternating
runs of ten handoffs each, at 3,000 writes/s on 300 sessions. This load hardly defers, so the difference is the
second message in flight.

| Milliseconds | Rows at the start | Before | After |
| --- | --- | --- | --- |
| Request to completion | 30,000 (about 4 MB) | 26 / 26 / 19 | 19 / 18 / 19 |
| | 200,000 (about 23 MB) | 68 / 58 / 53 | 51 / 53 / 43 |
| Longest wait | 30,000 | 9.3 / 9.1 / 7.3 | 9.6 / 4.4 / 7.8 |
| | 200,000 | 8.3 / 9.3 / 7.5 | 10.3 / 7.6 / 7.8 |

The machine's noise is twice the wait of an idle one, so this shows only that the wait is not much worse.
Two single handoffs of the new build waited 187 and 225 ms, against at most 41 ms for the old. I could not
repeat them while counting fetches and syncs, so their cause is not known.

With one session that updates a few rows, the rest is deferred. Medians of three runs of twenty:

| Milliseconds | 5 MB | 100 MB | 10 GB |
| --- | --- | --- | --- |
| Request to completion | 21 / 20 / 18 | 17 / 17 / 15 | 16 / 15 / 14 |
| Longest wait until then | 2.4 / 2.2 / 2.0 | 2.8 / 2.6 / 2.7 | 2.7 / 2.7 / 2.7 |

A load that does use a full cache still waits for all of it, and takes 2.3 to 2.9 times as long as a small one.

## Caches above 64 MiB

The copy ended after 16,384 pages. With 25,000 reads a second over a warm cache of 1 GB, nearly every read missed after the
switch, and waits reached 1.5-6.1 s. Listing 262,144 pages in their order of use walks a linked list without yielding, so only the
first 8,192 are listed. A pass over the page numbers finds the rest, at most 4,096 lookups for each message. The old
writer frees a cache above 16 MiB on another thread.

Three alternating runs of two handoffs on an idle 32-core machine, with `--workload reads --keys 8000000 --zipf 0 --rate 25000
--size large`. The later build also has the bounded pool of connections, so this is not the gain of the copy alone.

| Milliseconds | `8b1b597` | `0b6392a` |
| --- | --- | --- |
| Longest wait | 317-798 | 6.0-8.7 |
| The same in the following second | 414-886 | 4.9-6.4 |
| Request to completion | 48-77 | 1,374-1,736 |
