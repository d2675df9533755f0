# The baseline

Commit `2a4aadb`, tagged `baseline`, is the first that runs the whole main job: five roles as separate
processes, handoffs under load through two gateways, postponement, failover, idle stop and wake. Later
versions are measured against it with the same `tenure-bench` command lines.

## First figures

A 32-core AMD EPYC virtual machine with ext4 on a virtio disk, `tenure up --gateways 2`, single runs.
**Compilers were using the machine** (load average 24 to 58), so the tails mostly measure them. These
runs used `7c3f308` or `2a4aadb`, which differ only outside the commit path.

`tenure-bench handoff --no-control`, 300 sessions at 3,000 writes/s. Every handoff completed, with no
client error and a valid history:

| Handoffs | Longest wait: median ms | Maximum ms | Freeze: median ms | Request to completion: median ms |
| --- | --- | --- | --- | --- |
| 100 | 13.3 | 1,029 | 1.35 | 56 |
| 100 | 5 | 37 | not kept | not kept |
| 300 | 11.6 | 406 | 1.20 | 75 |

The wait of 1,029 ms began just before a handoff request and also delayed that handoff's completion by
a second, while no freeze of the run exceeded 88 ms and no node logged a warning. That points to a
stall of the disk or the machine, but nothing recorded the disk at the time.

`tenure-bench commit`:

| Load | Commits/s | CPU µs per commit | Gateway | Compute | Acceptors | Page servers |
| --- | --- | --- | --- | --- | --- | --- |
| One database, 3,000/s | 3,017 | 511 | 124 | 133 | 229 | 14 |
| One database, peak | 48,161 | 55 | 26 | 15 | 10 | 4 |
| 100 databases, peak | 89,887 | 65 | 31 | 22 | 9 | 3 |

At 3,000/s nothing is batched: each commit wakes five processes and has three syncs to itself.
