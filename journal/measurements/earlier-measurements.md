# Measurements of earlier builds

These were not repeated for [the current figures](../../docs/performance.md). They come from `tenure-bench` on an
idle 32-core virtual machine, unless a section names another.

## Faults

`tenure-bench faults --repeats 1`: 3,000 writes/s on 300 sessions, on a database that fits its cache. Each
node is away for 6 s. The only errors were `08007`, for the commits that a lost writer had in progress.

| Milliseconds | Writer replaced after | Longest wait | While the node returns | Target |
| --- | --- | --- | --- | --- |
| No fault | | 4.8 / 3.5 / 4.5 | 10 / 4.9 / 4.6 | |
| Writer killed | 30 / 23 / 24 | 80 / 39 / 32 | 3.5 / 3.4 / 2.8 | 500 to replace |
| Writer paused (on four cores) | 653 / 701 / 675 | 599 / 611 / 681 | | 700 to wait |
| Writer cut off from its acceptors (on four cores) | 1,636 / 1,446 / 1,607 | 1,563 / 1,388 / 1,525 | | 2,000 |
| Acceptor killed | | 5.3 / 4.0 / 4.0 | 12 / 4.4 / 6.8 | 50 to wait |
| Acceptor paused | | 14 / 3.4 / 3.6 | 11 / 2.9 / 2.8 | 50 |
| Page server killed | | 5.2 / 3.7 / 6.0 | 3.7 / 3.6 / 3.7 | 50 |
| Page server paused | | 3.4 / 4.1 / 4.3 | 2.9 / 3.3 / 4.6 | 50 |
| Leader killed | | 11 / 11 / 5.4 | 6.5 / 1.9 / 2.9 | 50 |
| Leader paused | | 6.3 / 5.7 / 3.7 | 3.1 / 2.2 / 4.1 | 50 |

**The 50 ms are missed for a page server when writes miss the cache.** With `--keys 1000000 --zipf 0
--outage 1.5`, on 18 reserved cores of a shared 32-core virtual machine, the longest waits in four outages
were 27-86 ms for a killed page server, 30-52 ms for a paused one, and 8-17 ms without a fault. Other writes
[no longer wait](../decisions/engine/write-misses.md) for the one that misses. With that change, four kills on 14 busy
cores, with the data in memory, gave 12-49 ms, but so did the build before it (21-42 ms).

## Faulty links

`scripts/bench-link-faults`, once, on a four-core virtual machine: 125 combinations of [link](../../docs/failures.md#links), direction
and fault. The only errors were `08007`, when a cut forced a failover.

| Longest time until normal latency | Seconds | Target |
| --- | --- | --- |
| Cut | 1.5 | 3 |
| 50 ms of delay | 3.4 | 10 |
| 400 ms of delay | 4.5 | 10 |

With their pings, the 15 idle nodes of `tenure up` use 13% of one of those cores.

## Fleet

`tenure up --gateways 4` (10 for `idle`) with 40,000 databases, of which 8,000 are filled to log-normal sizes.
Their median is 128 KiB and not 5 MB, to fit the disk. The object store is a directory, which the operating
system still caches when the page servers are cold. Each figure is one run.

```sh
tenure-bench fleet create --filled 8000 --median-kib 128
tenure-bench fleet wake    # and idle, drain, kill, restart --awake 2000
```

| Scenario | Result | Target |
| --- | --- | --- |
| Create 40,000 databases | 3.3 / 3.6 s | 60 s |
| Kill every node, until 2,000 awake databases commit again | 2.2 s | 15 s |
| CPU of all 24 nodes: all stopped; 2,000 awake; 100,000 idle sessions | 7%; 9%; 8% of one core | |
| Idle awake database, cached pages included | 161 KiB on compute, 436 KiB on page servers, 64 KiB elsewhere | 1 MiB |
| Idle session, without TLS | 6.3 KiB on its gateway, 0.3 KiB on compute | 8 KiB |
| 8,000 wakes in 60 s: connect to first row, p50 | 10.2 / 9.95 / 10.1 ms | 10 ms, **missed** in two runs |
| The same, p99 | 21 / 14 / 15 ms | 100 ms |
| Hot writes' p99 before and during that storm | 1.9 to 2.9 / 3.1 to 2.4 / 1.7 to 2.6 ms | Twice |
| 500 wakes at that rate with a median of 5 MB | p50 11.0 / 11.5 ms, p99 16 / 16 ms | p50 **missed** |
| 8,000 wakes in 5 s | All served in 5.1 s, none refused; p99 287 ms; hot writes' p99 30 ms | 15 s |
| Drain a node with 500 awake databases, with open transactions | 0.76 s | 1 s |
| Kill it instead, until all 500 commit again | 0.21 / 0.20 s | 3 s |

A wake is timed from its scheduled arrival, which includes the client's SCRAM. The figures above also
include up to 1 ms of a client timer that has since been replaced, and predate the preload of the page server's
index, which saves 0.3-0.6 ms on 14 busy cores with the data in memory.
These ran on cores of a shared 32-core virtual machine:

| Scenario | Result | Target |
| --- | --- | --- |
| 8,000 wakes in 5 s, page servers throttled to 320 reads/s | All served in 60 s; every attempt answered within 8.8 s | 15 s |
| Reads beyond the cache (`scale --workload reads --keys 800000 --zipf 0 --rate peak --sessions 32`): time to the move up | 2.9 / 2.9 / 2.6 s | 5 s |
| Reads/s before and after it | 12,100 to 32,300 / 23,000 to 46,500 / 25,100 to 49,500 | Faster |
| Eight busy databases and an added node (`scale --databases 8 --keys 10000 --zipf 0 --rate peak --sessions 400 --add compute-small-2`): commits/s | 34,400 to 112,300 / 63,000 to 109,400 / 61,000 to 94,000 | Faster |
| Failover of 11 MB at 3,000 writes/s, with page reads delayed by 25 ms: longest wait | 0.32 / 0.29 / 0.45 s | |
| The same with 100 MB, three times the cache (`--keys 900000 --zipf 0`, on 14 busy cores, data in memory) | 0.21 / 0.17 / 0.17 s | |

The journal has [400,000 databases and what each mechanism gains](../decisions/control-plane/fleet.md), and the
[prefetch](../decisions/engine/prefetch.md).

## Other loads

[`scripts/bench-loads`](../../docs/benchmarks.md#bulk-and-literal-sql) with `DURATION_S=2`, on a `large` database behind one
gateway, alternately with the PostgreSQL above. The table has 1,000,000 rows of 100 bytes, and `pgbench` has 64
sessions and uniform keys. These ran on 18 reserved cores of a shared 32-core virtual machine whose other cores
were busy. Cells give the lowest and the highest of three runs.

| Load | Tenure | PostgreSQL |
| --- | --- | --- |
| `COPY` in, s | 2.1-4.3 | 2.1-2.7 |
| `SELECT *`, s | 1.1-1.2 | 1.3 |
| `COPY` out, s | 0.7-0.8 | 0.8-1.1 |
| Scan with a filter, s | 0.15-0.26 | 0.18-0.21 |
| `CREATE INDEX`, s | 0.6-1.1 | 0.7-0.8 |
| Point reads/s, prepared | 55,000-65,000 | 96,000-130,000 |
| Point reads/s, literal SQL | 51,000-54,000 | 74,000-130,000 |
| Updates/s, prepared | 40,000-43,000 | 18,000-22,000 |
| Updates/s, literal SQL | 35,000-40,000 | 17,000-19,000 |
| Updates/s of an indexed column | 28,000-31,000 | 20,000-22,000 |
| Inserts/s of 4 KB rows | 18,000-19,000 | 10,000-12,000 |

On a `small` database, whose cache holds a third of the table, the rates are 26,000-33,000 reads/s and
8,100-10,400 updates/s, a scan just after the load takes 0.6-1.0 s, and `COPY` in takes 2.3-5.1 s. The updates
predate [a change](../decisions/engine/write-misses.md) that made a similar load 1.7 to 2 times as fast.

Statements that differ only in their literals [share a plan](../decisions/sql/literal-sql.md), unless they filter a
table that has a partial index, an expression index, or an index that `ANALYZE` has sampled. A one-row write logs
about 130 bytes, and 200 to 250 with an index on an integer. [Longer keys cost more](../decisions/storage/page-deltas.md).

## Faults on separate machines

Ten machines, 3,000 writes/s on six databases and 200 list-append transactions a second on eight, with
283 handoffs, for 125 s. Meanwhile: power loss on all storage and compute machines together, and on all
acceptors and controllers again; five partitions, two of them one-way; an acceptor, a controller and both
page servers back on empty disks; and a compute machine destroyed. Both histories (410,000 transactions)
were valid, the only errors were `08007` and `40001`, and the longest wait was 7.7 s.

Single faults on ten two-core virtual machines, 2 ms apart, with 3,000 writes/s on six databases. Latency was
sampled each second, and every history was valid.

| Fault of a machine with writers | Normal latency after, s | Longest wait, s | Errors |
| --- | --- | --- | --- |
| 50 ms of delay and 10% packet loss | 6.7 / 4.7 | 2.8 / 2.3 | None |
| The same, while the leader and an acceptor share a disk with 20 IOPS | 5.7 | 2.5 | None |
| 400 ms of delay | 7.7 | 6.0 | None |
| Paused | | 0.57 / 0.56 / 0.57 | `08007` |
| Paused, with ten databases, 3,000 sessions and 30,000 writes/s on it | | **0.91 / 0.73 / 0.84**, against a target of 0.7 | One for each session |

Two runs of 30 minutes under full load had no failover, link fault or error. One had ten two-core machines, with two
busy loops beside each server and 100% CPU (38 million commits). The other had `tenure up` on four cores, at
90% (71 million).

## Recovery times

From `cargo bench --bench recovery`: 40,000 databases of one row, 2,000 of them awake and idle, with a
directory as object store. One run, on a 32-core AMD EPYC virtual machine at a load average of 110 to
120 from other work.

| Operation | Time |
| --- | --- |
| An acceptor with 40,000 logs, from its start to `up`, three times | 0.19 to 0.29 s |
| The same on an empty disk | 0.14 to 0.24 s |
| Catalog backup, 11.7 MB | 0.4 s |
| Catalog restore, until every node is `up`, not counting its 5 s wait and its write of one index for each database | 7.3 s |

An acceptor also replays, or fetches from its peers, whatever is not uploaded yet, which was little here.

## Storage

The object store is a synced directory, on the one virtual disk that all nodes and other work shared.
[The journal](../decisions/storage/page-long-runs.md) has the commands and the other runs.

### Thirty minutes of writes

20 databases with 3,000 updates/s offered to each, 3,000 sessions and a retention of 60 s, on ten cores
that builds and tests also used. Cells are the range of ten samples, in MiB summed over a role's processes.

| Minutes | 1-10 | 11-20 | 21-30 |
| --- | --- | --- | --- |
| Acceptor disk | 504-864 | 528-720 | 528-792 |
| Object store | 996-4,628 | 851-1,505 | 851-1,157 |
| Acceptor memory | 280-306 | 295-308 | 301-314 |
| Page server memory | 693-985 | 698-1,040 | 684-884 |
| Compute, gateway, controller memory | 386, 82, 101 | 386, 82, 101 | 386, 82, 101 |
| p99 ms | 267-6,331 | 59-10,464 | 62-23,781 |

107.6 million commits were acknowledged and verified. Another 0.4% of the arrivals found the generator's
queue full. A commit took 172 bytes of log and 0.0005 object-store requests, and the write amplification
was 1.55. Disk and memory are level. **A level p99 is not shown:** the servers waited for those cores. The
first three minutes alone, on 18 reserved cores with 600 sessions, kept the full rate with a p99 of 92-470 ms
in windows of 25 s.

### A 10 GB database

Imported, so one layer, and used by `small` writers with a cache of 32 MiB. On 18 reserved cores of a shared
32-core virtual machine, `tenure-bench wake` gave these medians in three runs of 20 rounds.

| Milliseconds | 5 MB | 10 GB | Target |
| --- | --- | --- | --- |
| Wake, to the first answer | 8.1 / 9.0 / 7.7 | 9.0 / 8.8 / 8.4 | Twice |
| Handoff, request to completion | 21 / 20 / 18 | 16 / 15 / 14 | Twice |
| Longest wait until then | 2.4 / 2.2 / 2.0 | 2.7 / 2.7 / 2.7 | |

That load updates a few rows. One that uses a whole cache waits for its copy: at 3,000 skewed writes/s a
handoff took 18-19 ms for about 4 MB and 43-53 ms for about 23 MB.

| MB/s | Runs | Target |
| --- | --- | --- |
| Import of a file that is in the operating system's cache, or not | 539 / 554 / 521, or 280 | 200 |
| Full scan from a stop, with every cache empty, on 14 shared cores | 223 / 231 / 238 | 200 |
| Export | 261 | |

## Postponed handoffs

An idle 32-core virtual machine, with 300 sessions at 3,000 writes/s. Overlapping pins
postpone a handoff. No request failed.

```sh
tenure-bench postponed --duration 120
```

| Window | p99 while postponed, ms | p99 just before, ms | Completion after the last blocker, ms |
| --- | --- | --- | --- |
| 120 s, two rounds | 1.85, 1.76 | 2.18, 1.62 | 12, 11 |
| 5 s, eight rounds | 1.64-1.90, and once **40** | 1.58-1.82, and once 8.9 | 4-8 |
| Target | Within 10% | | 100 |

Nine of the ten rounds met the first target. The other had one stall of 67 ms, and a window without a handoff had
one of 49 ms.

## Neighbours

18 reserved cores of a shared 32-core virtual machine. A database takes 1,000 writes/s on a small node's one
thread, beside another that misbehaves. Each cell has three windows of 2.5 s. No request failed. The target is a
p99 of at most twice the undisturbed one.

```sh
tenure up --compute small=1 & tenure-bench runaway --rate 1000 --sessions 20 --duration 2.5
```

| `--kind` | p99 without, ms | p99 with, ms | Target |
| --- | --- | --- | --- |
| `endless`, 50 queries | 3.8 / 1.5 / 1.7 | 2.0 / 4.2 / 2.0 | Missed once |
| `counts`, 50 sessions | 1.9 / 1.9 / 1.9 | 2.7 / 2.6 / 2.0 | Met |
| `regexp`, 10 queries | 1.9 / 1.4 / 1.9 | 2.1 / 1.6 / 1.6 | Met |
| `stalled-readers`, 20 | 1.8 / 1.7 / 1.7 | 11 / 2.0 / 2.0 | Missed once |
| `json-paths`, refused at 28 MB | 2.0 / 55 / 13 | 88 / 8.0 / 12 | Missed once |

The last row ran on a disk that other work shared, and the others with the data in memory. The runaways that
work on many megabytes ran in windows of 10 s, with the data in memory, on 8 cores that builds and tests also used:

| `--kind` | p99 without, ms | p99 with, ms | Target |
| --- | --- | --- | --- |
| `like`, 10 queries that each build 4 MB | 5.0 / 12 / 3.1 | 5.4 / 8.8 / 5.1 | Met |
| `long-statements`, 1 MB | 4.3 / 8.4 / 3.8 | 6.8 / 12 / 5.5 | Met |
| `large-values`, 30 MB | 4.3 / 12 / 2.7 | 12 / 21 / 16 | **Missed** twice |
| `large-commits`, 200 MB | 4.4 / 5.5 / 3.9 | 106 / 62 / 34 | **Missed** |

The busy cores raise the undisturbed p99, which makes the target easier to meet. Some of this work
[cannot be divided](../../docs/security.md#cpu): single requests waited up to 15, 51, 60 and 157 ms beside these four.

## Handoffs on eight cores

These ran on 8-core virtual machines with shared hosts, whose own pauses show in the windows without a handoff.
[`scripts/bench-handoffs`](../../docs/benchmarks.md#handoff-wait) runs the scenarios. Cells give the range of the runs' medians. Every handoff completed.

| Scenario, runs × handoffs | Figure, ms | With a handoff | Without | Target |
| --- | --- | --- | --- | --- |
| `application` with `RATE=1500`, 6 × 14 | Probes' longest wait | 6.6-24 | 5.2-13 | 5, **missed** |
| | The same, each run's maximum | 16-154 | 12-44 | 20, **missed** |
| | Longest wait of any statement | 22-67 | 20-64 | Within 5, **missed** in four runs |
| | Freeze | 1.6-2.7 | | |
| | Request to completion | 87-115 | | |
| | The same, each run's maximum | 111-196 | | 100, **missed** |
| `overloaded`, 1 × 6 | Longest completion | 119 | | 1,000 |
| `tables` with `RATE=1200` and one neighbour on each node, 4 × 12 | Probes' longest wait | 9.2-15, at most 67 | 6.4-12 | 20, **missed** by some handoffs |
| | Neighbours' longest wait | 8.9-13, at most 23 | 5.2-10 | The same |
| `temp`, 2 × 6 | Longest wait | 15-24, at most 45 | 10-11 | 20, **missed** |
| | Neighbours' longest wait | 18-25, at most 89 | 11-12 | The same |
| `cache`, 2 × 6 | Longest wait | 32-34 | 22-27 | 20, **missed** also without a handoff |
| | Neighbours' longest wait | 29-38 | 20-26 | The same |
| `drain`, five runs | Duration | 1,400-2,000 | | 1,000, **missed** |

`temp` and `cache` complete in 2.4-2.9 s. [The journal](../decisions/handoff/handoff-warm-up.md) has the time of each step.

**The target's 3,000 commits/s are not sustained on these machines,** with or without handoffs. The hottest row's lock
[is the limit](application-load.md).

With 50 handoffs at once, the longest wait on any of their databases was 17 to 45 ms, and the median
completion took 191 to 236 ms ([method](../decisions/handoff/concurrent-handoffs.md)).
