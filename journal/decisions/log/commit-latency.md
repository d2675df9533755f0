# Commit latency at a low rate

## Problem

At 3,000 commits/s the median was 1.0 ms, against a target of half of PostgreSQL's 1.5. All runs used an
idle 32-core virtual machine.

## Where the time goes

| Part | ms | How it was found |
| --- | --- | --- |
| Everything but the disk | 0.63 / 0.61 / 0.58 | The same load with the data directory in memory |
| An acceptor's write | 0.13-0.14 | Median of about 125,000 calls in each run |
| Its `fdatasync` | 0.14-0.15 | The same |
| Waiting for the previous sync | About 0.1 | The remainder |
| Sum | 0.98 / 0.94 / 1.02 | Measured |

The first row is eight wakeups in sequence: the load generator's timer, its session, the gateway, the
compute shard, an acceptor, and back through the shard and the gateway to the session. Waking and
switching threads was 44% of the shard's CPU at this rate, 36% of the gateway's and 39% of an acceptor's,
while no SQLite function had 1%. The load generator's own share was not measured separately.

There was no thread hop to remove. An acceptor already syncs a small batch on its network thread, into a
pre-written segment with `O_DIRECT`. Commit positions travel with the next append, and page servers are fed
every 4 ms. The disk has no FUA, so `O_DSYNC` would issue the same write and flush; it was not tried.

## Two acceptors instead of three

Sending to the third acceptor in batches cannot gain more than not sending to it at all. So before building
it, one acceptor was paused, in six runs:

| | Three | Two |
| --- | --- | --- |
| p50 ms | 1.00 / 1.18 / 1.07 / 1.12 / 0.95 / 1.03 | 0.87 / 1.11 / 0.99 / 1.09 / 0.99 / 0.96 |
| p99 ms | 1.81 / 2.01 / 1.71 / 1.89 / 1.65 / 1.92 | 1.56 / 1.89 / 1.64 / 2.03 / 1.67 / 1.95 |
| CPU µs | 484 / 540 / 512 / 543 / 478 / 496 | 382 / 440 / 422 / 442 / 413 / 407 |

The guess was that three syncs on one disk cost much more than two. They cost 0.06 ms, and a fifth of the CPU
at a rate where CPU is plentiful. In exchange, every [stall of one acceptor](../handoff/handoff-tail.md) would reach
clients, where a majority now hides it. **It was not built.**

## Polling instead of sleeping

Commit 1eb94be has an option that keeps gateway, compute and acceptor threads polling for 10 ms after each
wakeup. Three alternating runs:

| | Sleeping | Polling | PostgreSQL |
| --- | --- | --- | --- |
| p50 ms | 1.19 / 0.94 / 1.13 | 0.70 / 0.81 / 0.87 | 1.58 / 1.70 / 1.80 |
| p99 ms | 1.97 / 1.53 / 1.78 | 5.97 / 6.47 / 6.29 | 2.49 / 2.90 / 3.11 |
| CPU µs | 532 / 473 / 501 | 1,901 / 1,858 / 1,845 | 761 / 764 / 795 |

It reaches the target for the median, and more than triples the p99 and the CPU, so **it was removed.** A likely
cause of the tail is that the kernel queues woken threads behind a polling one. Yielding in the loop and
pinning threads to cores were not tried.
