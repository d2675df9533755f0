# CPU at half load

## Problem

With 100 databases on eight compute threads, a commit cost 50 µs at saturation and 135 µs at 86,000/s, against a
target of 55. Compute had 70 µs instead of 18, gateways 43 instead of 23, and acceptors 20 instead of 7.

The guess was system calls: three sends and up to three wakeups for each commit. On a busy machine, the kernel was only
a third of compute's time. The rest was the same flat profile as at saturation, running slower, which suggests cold
caches after each sleep. From the two intervals below, a turn costs about 160 µs and a commit in it 22. So only fewer turns help.

## Options

Three alternating runs on an idle 32-core virtual machine, with windows of 4 s. The commit "Add switches that compare
ways to batch a shard's requests" has all four.

| Option | All roles µs | Compute µs | p50 ms | p99 ms |
| --- | --- | --- | --- | --- |
| A turn for whatever has arrived | 136 / 135 / 135 | 70 / 70 / 70 | 2.0 / 1.8 / 2.0 | 4.4 / 5.7 / 6.2 |
| Read no request until the last turn's append has committed | 111 / 109 / 109 | 48 / 47 / 47 | 3.0 / 2.5 / 2.3 | 8.9 / 5.9 / 5.5 |
| **Sleep until 500 µs after the turn began** | 111 / 108 / 110 | 49 / 48 / 49 | 2.6 / 2.4 / 2.6 | 5.0 / 4.5 / 5.0 |
| 1,000 µs, and 500 µs on gateways too | 93 / 88 / 90 | 39 / 35 / 37 | 4.0 / 3.7 / 3.8 | 7.0 / 6.1 / 6.7 |

The second and third save the same. The sleep's delay does not grow with a slow disk or a distant acceptor, so it is
the default. It trades 0.6 ms for a fifth of the CPU, and `--wakeup-interval-us` moves that trade either way.

It applies only while a thread appends for different databases 4,000 times a second. So one database is never delayed
by its own load, at any rate. A handoff, an election, a page fetch, a streamed result or a transaction's statement suspends it for
20 to 40 ms, since each of their round trips would pay. A thread with steady interactive traffic therefore gains nothing.

Two alternating runs on a busy machine, with a simulated sync, showed no cost elsewhere. At 3,000/s on one database the
p50 was 1.06 / 1.09 ms without it and 1.13 / 1.09 with it. Among 20 databases at 20,000/s, the median longest wait of eight
handoffs was 11.7 / 10.1 and 9.7 / 11.5 ms.

**The target is missed,** and no interval reaches it: gateways alone take 35 µs, and three acceptors that sync without
pause take 16.

## Not kept

- Huge pages on compute: 71 to 68 µs, in one run on a busy machine.
- Sending a term confirmation to only two acceptors would save one of a read's four sends. It was not built, because
  a stall of either would reach the client, as for [commits](commit-latency.md#two-acceptors-instead-of-three).
- One message for all databases of a turn was not built. They already share one send, and encoding was 2% of compute.
