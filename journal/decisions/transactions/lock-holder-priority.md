# Lock holders run before the turn

## Problem

The hottest row of `application` admits one transaction at a time, and each keeps it for 2.4 round trips of its client. So the latency of
its holder limits the whole load. That holder's request ran in a turn with all others, and its append left only after the last of them.

## Change

Requests of sessions whose locks are awaited run first. The waiters that they wake run next, and one append leaves for all of those before the rest of the turn.

## Result

Three alternating runs of release builds on an idle 32-core virtual machine, at the peak of `application`, with a temporary trace of each request and grant.
The new build also shares cached pages with a handoff's feed, which cannot affect the peak.

| Part of one round trip of the holder, mean µs | Before | After |
| --- | --- | --- |
| From the start of the batch to the end of an `INSERT` | 315 / 195 / 211 | 80 / 74 / 66 |
| The same for `COMMIT` | 195 / 139 / 136 | 113 / 103 / 91 |
| From a grant to the end of the waiter's `UPDATE` | 244 / 153 / 165 | 121 / 112 / 98 |
| Output gate of an `INSERT`, which needs a round | 715 / 486 / 531 | 586 / 537 / 482 |
| Output gate of that `UPDATE`, which also needs the previous holder's sync | 900 / 681 / 722 | 829 / 823 / 695 |
| From an `INSERT`'s reply to the next request, with 1,000 of think time | 1,825 / 1,662 / 1,638 | 1,784 / 1,728 / 1,680 |
| **Requests/s at the peak,** in runs without the trace | 13,614 / 16,853 / 14,776 | 16,875 / 14,150 / 17,317 |

It saves about 0.13 ms of a round trip of 2.4 ms, or 5%. The rates overlap, so they do not show that gain by themselves.
Its cost is a second append in such a turn. The acceptors' CPU time at 3,000 commits/s did not change.

Three more alternating runs compared this change alone, d948e16a and 60ccaea0, without a trace. The host's variation hides any gain or cost, so the trace is the only reason to keep it.

| | Before | After |
| --- | --- | --- |
| Wait of the virtual CPUs for the host, s in two minutes | 0.4 / 18 / 13 | 197 / 13 / 3 |
| Peak of `application`, commits/s | 4,142 / 3,050 / 3,232 | 2,968 / 3,760 / 3,228 |
| `order` at a round trip of 1 ms | 8,724 / 6,439 / 6,320 | 6,310 / 7,407 / 5,962 |
| `tpcb` | 1,292 / 1,256 / 1,243 | 1,205 / 1,197 / 1,281 |
| Probes, median ms of 25 handoffs | 7.2 / 9.3 / 9.9 | 3,084 / 10.2 / 10.3 |
| The same without a handoff | 3.9 / 4.8 / 6.0 | 3,509 / 6.1 / 5.7 |
| Any statement | 37 / 105 / 111 | 5,258 / 83 / 105 |
| The same without a handoff | 30 / 104 / 102 | 5,585 / 68 / 65 |

## Roofline

1,000 commits hold the row for about 104 round trips. These limits are estimates from that count.

| Round trip | Commits/s |
| --- | --- |
| 1.0 ms: the think time alone | 9,600 |
| 1.7 ms: with today's client and gateway, and a writer that takes no time | 5,600 |
| 2.35 ms: today | 4,100 |

## Not built

| Option | Why |
| --- | --- |
| No round for the statements of a writing transaction | It would save up to 0.5 ms, but a deposed writer could grant a row that is already claimed |
| Requesting the round when a request arrives, so that it overlaps the execution | It changes the gate's safety argument, and the holder's execution now takes only 0.07 ms |
| Running nothing else until the round is confirmed | An estimated 0.1 ms, for 6% of the thread |

## Wrong guess

The early append was expected to save a whole turn at the gate, and so 18%. The gate's time did not change. The confirmation is read only
after the rest of the turn and its writes.
