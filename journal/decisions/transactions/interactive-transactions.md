# Interactive transactions across a network

Superseded by [Transactions as write buffers](write-buffers.md).

[Private pages](transactions-as-values.md) and [row locks](row-locks.md) have since replaced parts of this design.

## Problem

A transaction held the write lock from its first write, across its client's round trips. At 2.6 ms, 300
sessions committed 242 one-insert transactions per second, 64 orders or 57 tpcb-like transactions, and one
client that idled stalled every writer. The target was 3,000 per second for each, and twice PostgreSQL's
tpcb-like rate. Most applications do not retry `40001`, so the default may abort a transaction that starts
with a write only for a conflict on a row.

Figures in this entry come from a shared 32-core machine at a load average of 50-140, unless they say
otherwise. `docs/transactions.md` has the current table.

## Options

Commits per second at 2.6 ms. A range covers four runs, and any other figure is one run.

| Design | insert | order | tpcb, uniform | tpcb, Zipf 1 | insert with an idle client |
| --- | --- | --- | --- | --- | --- |
| Lock | 242 | 64 | 57 | 56 | 127 |
| Hybrid, without reserved rowids | 5,254-8,879 | 56 | 1,868-3,296 | 1,194 | 1,328 |
| Optimistic, with reserved rowids | 4,516 | 1,920-4,082 | 1,079 | 1,088 | 3,022 |
| PostgreSQL | 7,518 | 3,582 | 610-1,191 | 662 | 10,768 |

Hybrid and optimistic take the same path for tpcb and for the idle client, so their difference there is
noise. None of these runs aborted a transaction. PostgreSQL at `SERIALIZABLE` aborted 90-96% of tpcb.

**The lock with fewer waits.** The one wait left under it is the output gate for a reply with rows. Skipping
that took orders from 65 to 71 per second, in one run each. Four round trips cap them at 96, and the client
would see rows that may never be durable, so the change was dropped.

**Validation by pages alone** cannot work for these workloads, since every insert changes a table's last
page. It remains as the fast path. Otherwise the statements are replayed, which makes `balance = balance + x`
commute. That is why tpcb beats PostgreSQL, which holds a branch's row lock for two round trips and a commit.

**A replay before each statement** would need no connection for each transaction, but is quadratic in its
length. It was not built. Instead the pool keeps a spare connection for each optimistic writer, and writers
queue for the lock once half of the memory limit is in use.

**Row locks.** Validation alone would abort all but one of the concurrent `UPDATE ... RETURNING` on a row,
which the lock had committed. So a statement that returns rows locks the rows that its transaction has
changed. Locking at every write would make tpcb queue on its ten branches. The locks are advisory, so a
deadlock or a hash collision costs a wait or an abort, never a wrong answer. The `transactions` workload of
`tenure-bench commit`, at Zipf 1, had no abort in 9,886 transactions. The price is that tpcb at Zipf 1 is bound
by its hottest account: 7% of transactions hold it for four round trips, which allows about 1,400 per second.

**Reserved rowids.** SQLite has no hook for choosing a rowid, and raising `sqlite_sequence` cannot give a
replay a smaller id than one that has committed since. So the insert is rewritten to call a function. The first
version rewrote only `INSERT (columns) VALUES`. Any other insert could take a reserved id, which aborted its
holder without a conflict on a row, so reservation was opt-in and the default committed 56 orders per second.

Detecting such a collision and waiting does not work: under load the next id is always reserved, and two
transactions that each hold an id and then insert by trigger take each other's in either order. So collisions
are prevented. Every form of `INSERT` is rewritten, a table into which a trigger inserts reserves nothing, and
a table's sequence starts under the write lock, so that no insert is halfway past it. Three choices limit the
surprise. Only `RETURNING` starts a sequence, so other tables keep their ids in commit order. A sequence ends
with the last writer, so autocommit inserts run unchanged otherwise. A session does not skip its own
reservations, so a lone session gets exactly SQLite's ids. This change alone took orders by default from 56
to 1,629 and 3,626 per second, in two runs on 18 reserved cores. An idle machine gave 3,843-5,164.

**Learning.** Each failed validation makes that statement take the lock 100 times. This needs no clock and
bounds a statement's aborts near 1%. It does not apply to reads before the first write, since a transaction
that only reads must never wait. Its gain, like that of the row locks, was not measured alone.

## Choice

Hybrid is the default. Its client sees only row counts, errors and rows that it has written itself. `lock` stays
for applications that cannot retry even after a true conflict, or that need ids in commit order.

A review against the abort rule found four violations in the first hybrid, and one slowdown.

| Case | Fix |
| --- | --- |
| A schema change in a holder of the write lock, or `VACUUM` | The holder gives way: see below |
| A query counted as reading its own rows if it needed no new page, as `SELECT sum(x)` of a small table does | It must be a lookup by a unique key, which the bytecode shows, and a second query must find the rowid in the write set |
| A write with a subquery copied other rows into one that was then shown | It takes the lock |
| An update found no row, or an insert no parent, because that row was newer than the snapshot | The step runs again at the head before its result is sent |
| A transaction that waited for a schema change took the write lock afterwards, so a migration left a convoy | It waits to be admitted, and is optimistic afterwards |

For the schema change there were two designs. If every transaction that takes the lock early first waited for
the optimistic ones, none would need a log. But a write followed by a query is the commonest shape, and each
would then wait behind any idle client for the sake of a rare migration. That was not built. Instead a holder
goes on logging, and before a schema change it rolls back, lets the others finish and replays. Its own replay
can then fail, so transactions that must not fail, such as `BEGIN IMMEDIATE`, do wait at their start. Logging
any result under the lock needed a digest in place of the rows, and a seed in place of the random bytes.

One case cannot be fixed: two transactions that have both written and then both change the schema. They go in
the order of their first writes, and the second fails if the first has changed one of its results.

## What is still slow

- A `SELECT` and then an `UPDATE` of one hot row aborts 99.6% of attempts in every mode, and commits 7-43 per
  second. PostgreSQL commits 28-136 at `SERIALIZABLE`, and loses updates at its default level.
- tpcb costs the writer about 300 µs and an order 270 µs, on reserved cores of the shared machine. The profile is
  flat, with 20% in the kernel, and functions that only read a flag take 1-3% each. That suggests cache misses:
  each of 300 transactions has its own SQLite connection, runs twice, and starts both times with SQLite's cache
  empty. Replaying every commit on one warm connection was not tried.

A first run of pgbench lasted 4 s with 6 threads, and gave 361 and 433 per second with prepared statements, below
PostgreSQL's 468 and 490. pgbench connects and prepares synchronously inside its timed window. With 30 threads and
8 s, its progress reports showed nothing for 1.5 s, and 2,475-3,077 per second from the third second on.

## Autocommit

The `commit_cost` example, in seven alternating runs of each build: minimum / median / maximum in µs.

| Build | Write | Indexed write | Read |
| --- | --- | --- | --- |
| Before optimistic transactions | 3.2 / 5.0 / 5.6 | 4.8 / 6.3 / 7.3 | 1.3 / 2.6 / 2.9 |
| With only that commit | 3.3 / 4.3 / 5.9 | 4.7 / 5.4 / 6.8 | 1.7 / 2.4 / 3.4 |
| With the new default, and unrelated changes to CPU and memory limits | 4.6 / 5.9 / 6.5 | 5.0 / 6.0 / 8.5 | 1.5 / 1.9 / 2.7 |

The first step is within the noise. The second may cost a write about 1 µs, and its parts were not separated.

An autocommit write that found the lock's holder waiting for a page ran once on a private overlay, so
that the queue's misses overlapped. That [missed the writes that were already queued](../engine/write-misses.md), and was replaced.

## Checks, and what went wrong

The differential test runs in all three modes, with cancels and failed fetches. A second test interleaves
interactive transactions with triggers, foreign keys, savepoints, cursors, temp tables, generated ids, random
values and schema changes. It compares them with plain SQLite, and requires a shared row for each abort.
1,000 seeds of each mode passed. Hybrid had 186,536 commits, 148,267 replays and 8,737 aborts, each with a shared
row, a read before the first write or a late schema change. Of optimistic's 14,414 aborts, 4,830 had none.

| Removed | Result in the test's 30 seeds |
| --- | --- |
| The comparison of results in a replay | No serial order, in the first seed |
| The replay after a page has changed | No serial order, in the first seed |
| The recorded random seed | 119 aborts without a conflict |
| The recorded rowids | 124 |
| The check that a query reads its own row | 61 |
| Giving way before a schema change | 6 |
| The replay of an insert that preceded its table's sequence | 3 |

The simulator's model of the engine validates deferred transactions at their commit. Without that, its history
check fails at seed 1.

The new test found that `CREATE TEMP TABLE ... AS` counted as a schema change, which caused 25 needless aborts
in 30 seeds. A driver test found that a write with a subquery, once it took the lock, no longer survived a
timeout inside a savepoint, so a holder now keeps its log while it has one.

The differential test found one bug: a connection that had ever opened its temp database stopped reserving rowids. Reading the
code found another: a cancel between a step and the locking of its rows left that step's outputs in the reply.
