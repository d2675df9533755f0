# A transaction is a value

Superseded by [Transactions as write buffers](write-buffers.md).

## Problem

An open transaction was a SQLite connection, which caused three faults.

- It could not move, so a handoff drained, and every session waited up to 5 s for the slowest transaction.
- Each connection parsed the schema. With 500 tables and 900 sessions, one stall opened hundreds of them, and
  throughput fell to 81-152 commits per second and stayed there.
- Hundreds of cold connections took turns on one thread, so an order cost 240 µs of compute.

## Options

**Roll back after each statement, and replay before the next.** An earlier prototype of this raised insert from
12,700 to 18,800 per second, order from 4,200 to 6,400 and tpcb from 3,200 to 4,900. It is quadratic: the four
statements of an order run 14 times. Dependencies by table and row would shorten the replays, but 500 updates of
one row depend on each other. A long transaction would have to keep its connection, so memory would again grow as
transactions times schema. It was not built further.

**Commit each statement into private pages (chosen).** SQLite runs `BEGIN`, the statement and `COMMIT`, and the VFS
puts the changed pages into a map that the transaction owns. The next statement runs on any connection, with SQLite's
cache reset. Each statement runs once, and once more at the commit if a page has changed. There is no eviction policy
and no dependency analysis. Undoing a statement is a plain `ROLLBACK`, where it used to take a replay. Three things
needed work:

| Obstacle | Solution |
| --- | --- |
| SQLite refuses `COMMIT` while a deferred foreign key is violated | Compiling `PRAGMA defer_foreign_keys = OFF` clears its counters. The final commit then always replays in one SQLite transaction, which checks the keys |
| SQLite's savepoints end with its transaction | An undo log of page versions, with one entry for each page and savepoint |
| A suspended query needs its statement | A cheap cursor that has not been fetched from is dropped and reopened on demand, since asyncpg opens one for every `fetchrow`. Any other keeps its connection |

The holder of the write lock, of which there is one, and a transaction that has written to a temp object also keep theirs.

**The pool** has a capacity of 4,096 schema objects divided by the schema's size, between 4 and 256. Beyond that,
statements queue. A fixed limit would let long queries block short ones, so one more connection opens whenever none
has been released for 10 ms and none is parsing the schema. Without that second condition, a slow first parse would
count as a stall and start the collapse again. In a test, 900 open transactions on 500 tables use 4 or 5 connections.

## What moves in a handoff

Private pages would make the final state about 7 MB for 300 transactions, by estimate. So a transaction travels as its
log, its snapshot's version, its read set and its locks, and the successor replays its writes at that snapshot when
its next step arrives. Logs over 4 KiB go ahead. With 500 statements sent ahead, the final part is under 500 bytes.

A replay on another writer must give the same results, so the digest key moves with the transaction, and the hash
and the random generator are named algorithms instead of the standard library's defaults.

A candidate knows only that its pages are current since its own start. Every read of an older snapshot would go to
a page server, and every such snapshot would count as a conflict. So a writer records which pages were written while
any snapshot was open, and sends that list once. The candidate also keeps the last 1,024 page versions that it
superseded, for snapshots that it first learns of at the freeze.

A waiter keeps its order through a ticket. Placeholders in the successor's queues would be exact, but one whose session
never returns would block the queue. With tickets, a later waiter can pass one that has not arrived yet.

Long writes need not be held back for a handoff to finish: they run one at a time, and a freeze is allowed during the
first 20 ms of each.

## Expensive queries

Logging every transaction removed the rule that a large read makes it exclusive, and introduced a regression: a report
followed by an insert ran the report again under the write lock whenever the insert's page had changed. A query that
took 0.5 ms now keeps its own read set, and a replay skips it while those pages are unchanged and not private.

## Results

Three alternating runs of 10 s on a 32-core virtual machine that ran nothing else, 23ea805 against b2b178f. Its host was
contended during the second run of each, which gives most of the worse figures. b2b178f also has row locks and the typed SQL
front end, whose costs were not separated.

| | Before | After |
| --- | --- | --- |
| order, 300 sessions, 1 ms round trip: commits/s; compute µs per commit | 5,006-5,925; 169-201 | 4,723-5,538; 188-221 |
| tpcb, the same | 4,087-4,910; 205-244 | 3,818-5,868; 177-267 |
| `commit_cost` example in µs: autocommit write | 4.2-4.3 | 5.1-8.4 |
| Autocommit read | 1.9-2.0 | 2.4-3.2 |
| `BEGIN`, read, write and `COMMIT` in one request | 10.7-11.7 | 18.2-25.7 |

**The expected gain in CPU did not come.** The estimate was 50 µs of engine time for an order, and the example measures
106-134. The profile is flat: copying pages takes 10%, SQLite's allocator with its accounting 8%, and nothing else over 5%.
Each statement reloads its pages into an empty cache and journals them, and each commit of a busy database still replays.
Two things were not tried: keeping SQLite's cache between transactions by invalidating single pages, and running private
statements without a rollback journal.

Autocommit lost about 1 µs in the engine. Its profile now has the stored-form checks and the preupdate hook, at about 3% and 1%.

## Checks, and what went wrong

The interleaving and differential tests hand off at random points, with thaws, empty or partly warm candidates, and
dropped connections. One run of the interleaving test has about 800 handoffs in each mode.

| Bug | Found by |
| --- | --- |
| A write that changed no page fixed the private page count. The snapshot then moved to a larger database, which looked corrupt to that transaction | The differential test |
| A read that a freeze had let finish went on after a thaw, created a temp table, and moved without it | The differential test, in one run of six on a busy host |
| `INSERT`, then a read of an absent id, failed when the replay gave the new row that id | A pgbench test that counted 299 of 300 rows |
| A cursor that had not been fetched from saw its transaction's later writes | Comparison with PostgreSQL |

The missing pgbench row was not a lost commit. With that fix reverted, 12 of 119 runs ended with 299 or 298 rows. For each
missing row, pgbench had received `40001` at `COMMIT` and had not counted the transaction. It still exited with 0.

The temp table was lost only on a busy host because a step's CPU time includes time that its thread is preempted. After 20 ms,
a `CREATE` that was still reading the schema counted as a long read. The differential test now sets that limit itself.
