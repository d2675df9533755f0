# 300 handoffs under application traffic

One run of `tenure-bench handoff --handoffs 300 --statements named`, for 12 minutes, on a release build of e82037e6 with two gateways and 32 cores.
A second, nearly idle cluster ran twice on that machine, for under a minute each time.

| ms | Median | p99 | Maximum |
| --- | --- | --- | --- |
| Probes | 10.9 | 1,692 | 1,999 |
| Probes without a handoff | 7.0 | 1,729 | 1,999 |
| Any statement | 74 | 3,640 | 5,309 |
| Any statement without a handoff | 51 | 3,364 | 5,309 |
| Freeze | 2.0 | 7.2 | 8.5 |
| Request to completion | 104 | 209 | 236 |

Every handoff completed, and the history was valid. One transaction in two million got `40001`, which was not traced.

That run kept no time series, so its cause is inferred from later ones.

## The probable cause: too little headroom

The [hottest row](../decisions/transactions/lock-holder-priority.md) limits the load, and its limit follows the latency of the host. On an idle virtual machine, one binary's peak
varied by 24% within minutes, although its CPUs hardly waited for the host. The low end was 9% above the 12,480 requests/s of this load.
Below that rate, all 300 sessions end up in the row's queue. Probes then wait for a free session, in both kinds of window.
On a busy machine, a traced build served about 7,200 requests/s and held the row for 96% of the time.

In six later runs, the peak was between 2,968 and 4,142 commits/s. The one whose CPUs waited 197 s for the host fell 15 s behind within 25 handoffs, on a new database.
The others waited at most 18 s, and no probe took over 38 ms. So the symptom needs no long run. **It is not fixed.**

## Other suspects

A second run of 300 handoffs sampled every process each second. Its machine was **busy**, so the load was always behind, and only counts and ratios compare.

| Suspect | First 2 minutes | Minutes 10-11 |
| --- | --- | --- |
| The `small` cache overflows as the database grows: page fetches/s | 95-133 | 118-134 |
| Statements get more expensive: the writer's CPU time over the gateways' | 1.05-1.15 | 1.15-1.22 |
| Page servers' CPU, % of a core | 9-12 | 14-15 |
| Mean sync, ms | 0.8-1.25 | 0.75-0.85 |

Growth costs the writer up to a tenth, which narrows the headroom but is no sudden change.
Uploads and merges did not slow the log: syncs took 0.8 ms in the 11 seconds in which page servers were busiest, and 1.0 ms otherwise.
Trims and new journal segments were not recorded by themselves.

## Shorter runs

Three alternating runs of 12 handoffs on an idle 32-core virtual machine, with a trace. The new build gives lock holders priority, and the feed shares the cached pages instead of copying them.

| Median ms | Before | After |
| --- | --- | --- |
| Probes | 7.8 / 8.1 / 6.7 | 7.5 / 9.8 / 7.8 |
| Probes without a handoff | 4.4 / 4.6 / 3.9 | 4.7 / 6.3 / 5.1 |
| Any statement | 66 / 55 / 57 | 43 / 74 / 50 |
| Any statement without a handoff | 39 / 61 / 47 | 44 / 83 / 36 |
| Longest gap between two replies, 10-20 ms into the preparation | 2.3 / 2.4 / 2.0 | 2.1 / 2.8 / 1.7 |
| The same at the switch | 6.0 / 5.7 / 4.9 | 5.6 / 7.4 / 5.7 |

**Neither change shows a gain in these waits, and the probes' target of 5 ms is missed.** The preparation was wrongly blamed for it: a probe's longest wait is
the switch. That gap has the transfer and the election, the gateways' release, the successor's first turn on cold caches, and a round. Its roofline is 2 ms.

## The first run's command on e5082f45

One run, with no other cluster on the machine. As median / p99 in ms, probes waited 7.8 / 5,817 (5.5 / 5,780 without a handoff), and any statement 40 / 7,409 (31 / 7,505).
Every handoff completed, without an error and with a valid history. So the other cluster did not cause the first run's tail. This run's time series was not analysed.

[A later run with a time series](where-the-time-goes.md#why-the-hot-database-falls-behind) shows saturation, of the writer's thread too.
