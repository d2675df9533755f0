# Batches of autocommit statements

## Problem

One database's rate is that of one thread, which took 13 to 15 µs for a commit and 7 to 9 for a point read.
Ten times PostgreSQL's 12,400 commits/s allows 8 µs, and its 165,000 reads/s allow 6. The profile was flat: copies
had 9%, the allocator 5% and SQLite's interpreter 2%. Much of the rest is per transaction and not per row:
locks, page 1, the journal, the diff, the record, and the request's future, task and connection.

## Design

The statements that are queued for a writer share one read transaction and one write transaction.

| Option | Verdict |
| --- | --- |
| Keep a transaction open between ordinary requests, with a savepoint for each | Not built. SQLite rolls back the whole transaction on an interrupt, an I/O error or `OR ROLLBACK`, and every cancel, lock wait and freeze would have to know of it |
| Run the queue synchronously, and fall back to the ordinary path on anything unusual | Chosen. No reply has left, so a rollback is invisible |

A plan that falls back stays out of batches for 64 executions, which bounds the repeated work. That number is an
estimate. Writes that fire a trigger, cascade or change a virtual table always fall back, because FTS5 postpones
writes that `total_changes()` would then count for another session.

## Result

Three alternating runs on an idle 32-core virtual machine, with windows of 4 s, on the commit
"Add switches that compare ways to batch a shard's requests".

| Load | Alone: thousands/s | Compute µs | In batches: thousands/s | Compute µs |
| --- | --- | --- | --- | --- |
| One database, writes | 68 / 70 / 80 | 15.3 / 15.0 / 13.0 | 97 / 88 / 100 | 10.6 / 11.8 / 10.4 |
| One database, reads | 110 / 127 / 141 | 9.3 / 8.0 / 7.3 | 146 / 161 / 154 | 7.0 / 6.4 / 6.7 |
| 100 databases, saturated | 160 / 164 / 192 | 24.0 / 22.6 / 21.3 | 160 / 174 / 169 | 19.2 / 17.9 / 18.6 |
| 100 databases at 86,000/s | | 71.3 / 70.7 / 70.6 | | 70.2 / 69.9 / 69.9 |

Fewer records also halved the page servers' CPU on one database, from 2.4 to 1.1 µs. At half load nothing queues, so
nothing is gained: see [wakeup coalescing](../log/wakeup-coalescing.md).

**The targets are missed.** With 100 databases the four gateway threads are the limit, at 23 of the 50 µs. In a closed
loop of 3,000 sessions, even a mean latency of 10 ms needs 300,000 commits/s.

What remains on one database's thread, from profiles on a busy machine:

| Share | Writes | Reads |
| --- | --- | --- |
| The kernel, mostly seven sends for each turn and the wakeups that they cause | 26% | 36% |
| Copies | 10% | 13% |
| SQLite. `RETURNING` opens a temporary B-tree for each statement | 20% | 11% |
| The allocator | 5% | 5% |
| Clock reads | 1% | 1% |

Spacing that thread's turns at least 300 µs apart gave 101 / 105 / 93 thousand writes/s and 133 / 156 / 141 thousand
reads/s, so it was not kept.

## A refused allocation ended the node

A chain of function calls never checks for an interrupt, so a batch stops it by refusing an allocation. The first
version did so after 50 µs, which any preemption exceeds, and the node panicked within seconds: rusqlite asserts that
`sqlite3_value_text` succeeds. The memory limit could always cause the same. An engine test does not notice by itself,
since rusqlite catches the panic and only a node's hook exits. Arguments are now loaded where allocations cannot
fail, and the refusal starts after 1 ms.

## Mutations

`random_batches_equal_single_statements` runs the same requests on two databases, one with batches. It fails
without each of these rules:

- A deferred violation, an indirect change, a locked row, a locked table or a large result ends the batch.
- A failed write rolls back the others.
- The write lock is free.
- No locking clause, key with orphans, rowid sequence, changed result type, row limit or temp object joins a batch.
