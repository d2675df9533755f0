# What limits the application load

## Problem

`tenure-bench commit --workload application --statements named` offers 3,000 commits/s, and a small writer
sustained about 2,500. There are two limits: the writer's thread, and the lock queue of the hottest row.

All figures below come from runs of 6-8 s on a **busy** 32-core virtual machine, at load averages of 10-45. The
binaries of one row ran at the same time, so compare only within a row. A rate above the offered one includes
the backlog of the warmup.

## Profile

Inclusive shares of 2,718 `perf` samples of the compute nodes, before the changes. They overlap.

| | Share |
| --- | ---: |
| `sqlite3_step` | 26% |
| System calls | 22% |
| `send` | 12% |
| Filling SQLite's page cache | 8% |
| Translating and compiling | 6% |
| SQLite's allocations | 4% |
| Lock waits | 3% |
| Replays | 2.5% |

## Changes

1. **One plan for both forms of a statement.** A driver describes a statement without parameter types and executes it
   with the inferred ones. So 600 statements took 1,200 entries in a cache of 1,024, and were compiled again and again.
   The forms now share a plan if their translations are equal. The cache, and the list that a candidate gets, hold 2,048.
2. **Reuse of SQLite's page buffers.** A page with its header exceeded the [allocator's](../decisions/engine/allocator.md) largest class.
   There is now one of 5,120 bytes, and each stack holds 128 KiB. That saved 7% and 13% of the CPU time in two comparisons.
3. **Fewer preemptions.** A request within its first 200 µs may extend the slice, by 1 ms for all requests together.
   Exempting 200 µs instead of 50 was as fast (261 against 254 µs for each commit), but a neighbour's wait would
   then grow four times as fast with the number of sessions.
4. **A refresh right after a lock wait.** A write ran again at its old snapshot before it was found outdated. After a long
   wait that fetched superseded pages while it held the lock.

With `--zipf 0.7 --rate 3500` no row is hot. Cells are commits/s, and µs of compute CPU for each.

| Before | Changes 1-2 | Changes 1-3 |
| ---: | ---: | ---: |
| 1,789 (569) | 2,375 (426) | 2,511 (407) |
| 2,156 (486) | 3,027 (348) | 3,351 (314) |
| 2,368 (441) | 3,313 (315) | 3,773 (278) |

With the default skew and rate, the gain is smaller, and no run reached 3,000:

| Before | Changes 1-3 | Changes 1-4 |
| ---: | ---: | ---: |
| 2,211 (446) | 2,487 (397) | |
| 1,891 (518) | 2,218 (439) | |
| 2,162 (471) | 2,501 (396) | |
| | 1,996 (487) | 2,455 (405) |
| 1,282 (647) | 1,314 (610) | 1,411 (575) |
| 630 (820) | 627 (764) | 661 (713) |

Change 4 also cut the page servers' CPU time for each commit by 22-45%.

## What did not help

- Evicting superseded page versions by last use, and dropping those that no snapshot can read. It was measured
  separately only at `--zipf 0.7`, and removed.
- A page cache of 256 MiB instead of 32, at `--zipf 0.7`.
- Data directories on tmpfs: 2,494 commits/s with changes 1-3. Sync latency is not the limit.

## Leads

The hottest row gets 8% of the shared accesses, or about 100 transactions/s. By that estimate, its queue is stable only while each
holds the lock for under 10 ms, over 2-3 round trips.

- A read that has waited for a lock still runs at its old snapshot first.
- Each waiter wakes every 25 ms to check predicted locks. One timer for each lock would do.
- A lock holder's requests have no priority, and each statement that its session first prepares is a round trip to the writer.
- Each statement of a transaction starts with an empty SQLite page cache. [A later entry](../decisions/transactions/transaction-cpu.md) follows that up.

## On an idle machine

The four changes together, in three alternating windows of 10 s with 3,000 commits/s offered. The host delayed the machine's
cores at some time during the first run of the later build.

| | `0b6392a` | `8e4c4b0` |
| --- | --- | --- |
| Commits/s | 2,540 / 2,410 / 2,515 | 3,008 / 3,005 / 3,061 |
| p99, ms | 2,780 / 3,134 / 2,748 | 31 / 956 / 613 |
| Compute CPU per commit, µs | 393 / 420 / 400 | 334 / 340 / 333 |

That leaves no headroom: with continuous handoffs, a backlog that had formed never cleared.
[Lock queues](../decisions/transactions/lock-queues.md) has the cause.
