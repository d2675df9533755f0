# The soak, and the fleet's latency targets

Single runs of optimized builds. Those on one machine shared its 32 cores with other work, at load averages of 70 to 130.

## Soak

```sh
tenure up --compute small=3 --gateways 2
tenure-bench fleet create --databases 3000 --median-kib 4    # then a retention of 2 minutes for each
tenure-bench fleet soak --kill-interval 60
```

In 30 minutes it served 539,669 clients and 10,793 handoffs, with no wrong answer. Its 204 errors were of the kinds that a kill causes. The first row took 28 ms at the median and 980 ms at p99.
The build was row 1 of [these changes](../decisions/control-plane/mass-failovers.md#the-long-waits).

| Sum over a role's nodes | Minute 4 | 15 | 30 |
| --- | --- | --- | --- |
| Object store, MiB | 464 | 448 | 439 |
| Logs, MiB | 0.2 | 0.6 | 1.0 |
| Acceptors' disks, MiB | 192 | 264 | 280 |
| Memory of gateways, MiB | 89 | 79 | 87 |
| Of acceptors | 193 | 192 | 155 |
| Of compute nodes | 324 | 309 | 425 |
| Of page servers | 2,394 | 2,359 | 2,808 |
| Of controllers | 299 | 330 | 383 |

Descriptors and threads were level. **Memory is not shown to be:**

- The controllers grew by 7 MiB a minute for the last eight minutes, after 1 before. The cause is unknown. A restarted one regrows, and each entry gains up to 16 handoffs.
- No page server was killed in the last 11 minutes. Their memory grew for seven and then stayed, while their disk caches were still filling.
- Compute nodes jumped to about 500 MiB around minute 26, and had given part of it back.

## Four statements across zones

`tenure-bench zone-latency`, medians in ms:

| Added round trip | 0 | 1 ms | 10 ms | Round trips, from the slope |
| --- | --- | --- | --- | --- |
| In the writer's zone | 4.6-5.5 | 11.3-12.3 | 58.3 | 5.2 |
| From another zone | 5.3-6.9 | 17.7-20.5 | 109.2 | 10.1 |

So the transaction takes the target's five round trips: a confirmation of the term for each statement, and the commit. The other 6 ms miss the target of 1 ms.
Five of them remain without any delay, for six requests, a sync and the benchmark's proxies on a saturated machine. Those shares were not separated.

## A blocked catalog

With 50,000 databases awake, commands waited 50 to 160 ms, once a second and in one phase. That was the autoscaler's round, which held the catalog's read lock.
It now reads a clone. On 37 machines, the previous build logged 18 waits over 50 ms in one run, of up to 113 ms, and later builds none. The saturated single machine still logged some, of up to 103 ms.

## Idle nodes

303 nodes with 20 light writers used 3.0 cores on an otherwise idle machine, in their first ten seconds. The target of 2 is missed, and the earlier 2.1 came from a saturated machine.
The leader took 0.37 cores and the average other node 0.009. The kernel had 70% of the leader's samples, and 39% were in two functions that wake and switch threads.
So the cost is that of [the probes' and pings' wakeups](../decisions/control-plane/sampled-links.md).

## Wakes

On those machines, beside 100,000 commits/s, 60,000 wakes in a minute took 173 ms at the median and 530 ms at p99. The target of 200 is missed.
A commit, which is two round trips, took 15 to 23 ms at the median and 73 to 109 ms at p99 before the wakes, on nine of the ten load machines. So the [15 round trips](../decisions/control-plane/wake-round-trips.md)
of a wake account for its median. No role was short of CPU: the leader used 1.1 cores, the 27 compute threads 4.2 and the page servers 3.3. The machines used 125 cores, of which the
sampled processes had 52; the rest is presumably their network's tunnel. The commits' p99 rose by a factor of 0.9 to 1.7, and 2.5 on the tenth machine. All 200 handoffs completed.
