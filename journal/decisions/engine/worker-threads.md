# Reads on worker threads

## Problem

Every statement ran on its writer's thread, which several databases share. One repeated long query cost its database a quarter to a third
of its peak, a larger size ran no more queries at once, and point reads stopped at that thread's limit.

## Where a query runs

| Option | Outcome |
| --- | --- |
| Move the suspended coroutine to another thread (not built) | Its stack, its connection and each of SQLite's blocks hold an `Rc` of the writer's thread |
| Run whole requests in a second engine (not built) | Snapshots, read sets, interrupts, the freeze and the output gate would each need a second implementation |
| Keep the request, and run only its SQLite statement on a worker's own connection | Chosen. The worker gets the writer's translation, so it never scans a legacy column |

No estimate of a plan's cost is needed. A query starts again on a worker after 1 ms, and its plan remembers that. A function that needs the writer's
state ends the worker's attempt, even after partial results: the writer's thread then opens the query again as it does for a moved cursor.

## How a worker reads pages

| Option | Outcome |
| --- | --- |
| A mutex around the cache (not built) | Every page access of a commit would take it, and wait for a preempted worker of lower priority |
| Ask the writer's thread for each batch of pages (not built) | An index lookup cannot be batched, and a busy thread answers after up to 500 µs |
| A persistent map for each snapshot (not built) | Building it stalls the thread, and each query would keep a whole cache alive |
| A direct-mapped directory that is filled on demand, 256 pages for each miss | Chosen. The writer's thread never waits for a slot, and a database that has used no worker has no directory |

A commit also sends each published page that it replaces to the running queries that can still read it. Otherwise each would cost a round trip.

## Results

Release builds on 32 otherwise idle virtual cores, three runs each, with and without `--workers 0`. The query is that of `tenure-bench long-queries` with
`--row-pairs 150000`. The load is `application` at its peak, Zipf 0.5, on `large`.

| | Without workers | With workers |
| --- | --- | --- |
| Statements of the load that are kept beside the query | 66, 66, 74% | 103, 103, 97% |
| Their p99 beside the query; 29-36 ms without it | 72, 76, 68 ms | 35, 34, 31 ms |
| The query's median | 140, 210, 147 ms | 51, 38, 54 ms |

Counted in commits, with the default table and both clusters side by side on a busy host, one run kept 65% without workers and 101% with them.
Four sessions beside a light load ran 31-40 queries a second on `small`, 50-68 on `medium` and 93-143 on `large`.

The neighbour's figures are from a busy host, with both clusters side by side, 1,000 writes/s, `--row-pairs 200000` and one run each. Its p99 mostly shows the host.

| The neighbour's median and p99 | No query | One session | Eight sessions |
| --- | --- | --- | --- |
| Without workers | 3.0 and 12-15 ms | 3.8 and 17 ms | 3.9 and 18 ms |
| With workers | 2.9-3.1 and 14 ms | 3.1 and 16 ms | 3.1 and 20 ms |

A first version of the benchmark sorted its rows, and took 3.5-5 s on the writer's thread against 130-150 ms on a worker. The probable cause is that the sorter's buffer counts as a large
value and spends the stall budget. That budget protects short requests, so workers have none.

## Short reads

A batch of at least 16 autocommit reads goes to an idle worker. A prototype without the timeout and the interrupts gave these thousands of reads a second on the idle machine:

| | Writer's thread | Workers | The node's CPU for each read |
| --- | --- | --- | --- |
| Two gateways, 300 sessions | 126, 112, 128 | 139, 118, 134 | 7.9 to 11.8 µs |
| Six gateways, 1,000 sessions | 104, 137, 162 | 152, 157, 229 | 7.2 to 11.1 µs |

On the busy host, the final code gave 100, 93 and 96 against 96, 101 and 98 with two gateways, so no gain for half as much CPU again on the compute node. With six, it gave 128, 129 and 113
against 99, 100 and 86. The minimum has since [become 64](worker-batch-length.md).

The guess that workers would double this rate was wrong. The engine and its page copies are only about 40% of the writer's thread. The rest is system calls, framing and the
state machine, which stay there. The gateways need 22-26 µs for each read, three times as much as the writer.

## Short writes (estimated)

They stay on the writer's thread. Moving a statement costs about 4 µs of CPU even in a large batch, and an `application` commit has 3.3 statements. SQLite's own work
was 35 of the writer's 190 µs for such a commit in 48f26e56, so moving it would gain 1.1 to 1.2 times. Moving the 32 µs of locks and bookkeeping too would give at most 1.5 times,
needs a lock table that threads share, and adds two thread wakeups to each statement under a row lock.
