# Why write buffers fell behind on a hot row

## Problem

With [write buffers](../../measurements/write-buffers.md), the handoff load backed up for 4 s, and the skewed peak fell by 29%.

A temporary trace logged each request, wait, restart and preemption of the skewed load at its peak, on a `small` node of a **busy**
32-core virtual machine. Rates there varied twofold for one binary, so each change has a count instead of its own rate.

## Causes

| Cause | Change | Measure | Before | After |
| --- | --- | --- | ---: | ---: |
| Inserts of child rows hold key-share locks on the hottest row. Each new waiter promoted all those holders, with a pass over the queue for each, and the search for a deadlock visited the lock again for each | Only a holder that delays a waiter is promoted or gets priority. A search visits a lock's holders once, and a pass remembers the holder that blocks | Time to join the queue | 0.3-2.3 ms | About 0.1 ms or less, with the attempt |
| A commit was preempted under the write lock. Every statement that locks its reads then restarted, and again for the next commit | A commit runs for up to 1 ms unpreempted, and skips the admission queue | Waits for a running commit, in about 6,000 commits | 5,321 | 0 |
| SQLite seeks an index entry to delete it, before it writes the row. That read was locked, so the next updates waited outside the row's queue, all woke at each release, and lost their order | The seek is no read | Waits for a read lock, in the same commits | 1,223 | 0 |
| Probes read a row that they have updated, and update it again. That taught the prediction to lock all lookups exclusively | A read of a locked row teaches nothing | Waiting lookups after a write that ask to share the row | 0 of 161 | 64 of 113 |

The third cause needs `hybrid`, and the second and fourth mostly do, which is why `optimistic` hid the cost. The second needs a short time slice, as on `small`.
`tests/engine/contention.rs` had shown none: it has no foreign key, index, probe or time slice, and its clock does not count CPU time.

## Results

Three alternating runs on a fresh 32-core virtual machine, each commit with its own release build. The loads are those of the
[earlier comparison](../../measurements/write-buffers.md#method), with windows of 4 s for `application` and 3 s for the others. The new build also has
the [changes to the writer's CPU](../engine/writer-cpu.md), except that of the admission queue. The virtual CPUs waited 1, 10 and 18 s for the host in the
release's runs, and 1, 54 and 8 s in the others. Every history was valid.

| Handoff load, median of 8 handoffs in ms | `48f26e56` | New |
| --- | ---: | ---: |
| Longest wait | 57 / 85 / 1,965 | 83 / 59 / 60 |
| The same without a handoff | 59 / 153 / 2,305 | 69 / 58 / 71 |
| Longest wait of a probe | 9.7 / 12.9 / 96 | 8.1 / 7.9 / 7.7 |
| Completion time | 90 / 96 / 118 | 136 / 129 / 135 |
| Aborts in the run | 0 / 0 / 2 | 0 / 0 / 0 |

No transaction of any other load aborted.

| Commits/s | `48f26e56` | New | Change of the median |
| --- | ---: | ---: | ---: |
| application-3000, p99 in ms | 33 / 138 / 107 | 6.2 / 5.4 / 5.6 | -95% |
| application-skewed | 3,499 / 3,293 / 2,931 | 3,822 / 3,596 / 3,696 | +12% |
| application-small | 5,828 / 5,700 / 3,470 | 4,902 / 5,948 / 6,349 | +4% |
| application-large | 5,504 / 5,434 / 3,867 | 4,210 / 5,018 / 4,077 | -23% |
| application-read-committed | | 3,947 / 6,451 / 7,873 | |
| order | 6,211 / 6,174 / 5,789 | 6,712 / 7,333 / 7,450 | +19% |
| `interactive --script hot-row`, 30 sessions | 286 / 292 / 254 | 277 / 267 / 265 | -7% |
| Increments of one row: `--workload transactions --keys 1 --sessions 30` | 568 / 602 / 553 | 583 / 560 / 481 | -1% |
| reads | 126,997 / 137,582 / 131,859 | 119,234 / 105,777 / 95,288 | -20% |
| writes | 83,578 / 77,759 / 82,218 | 80,602 / 56,050 / 72,325 | -12% |
| 100-databases | 157,395 / 133,195 / 139,612 | 154,654 / 83,524 / 147,933 | +6% |

Reads and the completion time are worse in every run. The profile of reads is flat, and shows no single cause.

## Rejected

**A schema id for `READ COMMITTED`.** The gateway could then describe a new statement without a round trip, as it does under one snapshot. But
the next statement must see every schema change that was acknowledged before it, and only the writer knows those.
