# The writer's CPU with write buffers

## Problem

SQLite needs about 35 µs for an `application` commit, and 15,000 commits/s would allow the writer's thread 67 µs.
At its peak the compute node took 133-266 µs on a [quiet machine](../transactions/hot-row.md#results). **The target is missed.**

## Changes

Shares are of compute's samples in `perf`, in one profile each at Zipf 0.5 on a **busy** 32-core virtual machine, without link-time optimization.
Rates there could not resolve gains of this size.

| Change | Before | After |
| --- | ---: | ---: |
| A connection keeps the ephemeral table of `RETURNING` | At least 0.7%, and 3.6% of autocommit writes | Under 0.4%; writes not measured |
| A commit finds each index by its name, not by a search of the schema | 2.5% | 0.7% |
| A commit writes no rollback journal | 2.3% | Under 0.4% |
| A page diff compares blocks without calling `memcmp` | 0.9% | 1.1%: no gain shown |
| A filter of recent writes answers most validations | 3.0% | Not measured |
| The end of a long reader frees at most 16 commits of the commit index at a time | An estimated stall of 4 ms | Not measured |

**The admission queue.** While a short request is preempted, new ones queue, so that they do not compile their statements on colder connections.
They also joined that queue whenever it was not empty, and it admits one for each pass of the scheduler. So 9 preemptions queued 5,631 requests in 2.5 s,
each with a task of its own. Now new requests stop joining after 8 admissions without a preemption, which still lets no waiter starve. 2 preemptions then queued 257.
In three pairs of simultaneous, traced runs on the overloaded machine, compute took 496 / 459 / 410 µs for each commit before, and 370 / 386 / 340 after.

## What is left

The profile is flat, and most of its samples are probably cache misses. The machine has no counters for them.

| Part | Share |
| --- | ---: |
| System calls | 8-18% |
| Copying pages into SQLite's cache, and finding them | 9-11% |
| Copying written pages, with the page faults of a growing history | 4-6% |
| The history of page versions | 2-4% |
| The commit index | 5-8% |
| Locks | 3-5% |
| Finding the plan | 3% |
| Page diffs | 1-2% |

In windows of 4 s, sessions also still prepare statements: 0.6-1.5 requests for each commit.

| Option | Why not |
| --- | --- |
| Huge pages | 5% less CPU in one pair of runs, and they [stall](huge-pages.md) |
| Letting SQLite read shared pages without a copy | Estimated at 3-4%, since a search of a cold page misses the cache about as long as its copy takes |
| Freeing each page version with its last reader | At Zipf 0.5 the long readers can see most versions, by an estimate |
| Indexing commits only when a validation needs it | Estimated at 4%, but indexing 32 MiB at once would stall the thread for over 20 ms |
