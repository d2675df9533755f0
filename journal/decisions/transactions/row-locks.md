# Locks on rows instead of the database

Superseded by [lock-table.md](lock-table.md).

## Problem

`FOR UPDATE`, and any read of another row after a write, took the database's write lock across the client's round
trips. A job of 3 s delayed an unrelated insert by 2.8 s, and a second connection of the same application hung for 30 s.
A plain `SELECT` and `UPDATE` of one row took no lock, and failed 21% of the time at Zipf over 1,000 keys and 99% on one
hot row.

Validation stays the judge. Every lock here is advisory, so it may be imprecise, expire or be ignored in a deadlock.

## Which writes a lock delays

| Option | Why not |
| --- | --- |
| Lock the rowids that a query found | Misses inserts, and updates that move a row into the result. Transactions that start with a write would get new aborts |
| Compare the predicates of the two statements | `WHERE state = 'new'` and `WHERE id = 7` always conflict, so a job queue would block its own table |
| Lock pages | Every insert touches the last page |
| Read the written row back by its rowid | Needs a second connection for the old values, and a transaction around each autocommit write |
| **Compare the lock's conditions with the row's old and new values** | Chosen |

The values come from SQLite's preupdate hook. rusqlite's feature for it needs libclang, so the flag is in
`.cargo/config.toml`. A comment there said that `cargo install` ignores that file. A test with an empty crate showed that
`cargo install --path` reads it. The hook is unset while a statement compiles, or `DELETE FROM t` would rewrite every page.

Two locks conflict only if their targets are equal, which makes acquisition a hash lookup. A locking clause, and a read
of the transaction's own write, also lock the rowids, so that two predicates on one row meet there.

A write of one row still locks nothing until its commit. That is what lets tpcb's increments of ten branches overlap.

A statement that locks after it has run must have read current pages. That was first checked at each page read, which missed a
commit while the statement waited for a later page. The interleaving test found it as one needless abort in 60 seeds, beyond its
default 30. The check now follows the lock.

The state in which a transaction held the write lock without being exclusive is gone. It ignored row locks, and would
have failed the transactions that rely on them. The limits of private transactions rose instead, from 256 KiB of
statements and about 128 pages to 16 MiB and 2,048.

## `SKIP LOCKED`

The design recorded the skipped rows for the replay. That fails when a more urgent job is inserted meanwhile, unless the
range is locked, which blocks the producers. The rows that were *returned* are recorded instead, and a replay skips all others.

The rows are found by a second query with the rowids appended. Its first version took the last selected column for the
rowid, and passed every test, since all of them selected `id` last. An independent review found that it returned no rows.

## Deadlocks

Only a new wait can close a cycle, so each one searches from its session. The cycle ends at its cheapest edge:

1. A waiter that only the queue's order delays passes it, and a write that merely waits to commit gives up its position.
2. A predicted lock is abandoned, or a read shares the lock and so precedes the holder.
3. A schema change, a commit or a shown write ignores the holder, which fails only if a result of it changes.
4. Among locking clauses alone, the last gets `40P01`, since applications use those as mutexes.

The first version looped: a read that had settled for sharing asked for the exclusive lock again in its next attempt.
That is fixed, and a step that needs 256 rounds now becomes exclusive.

## Predicted locks

A statement's score rises by 16 when its transaction writes the row and falls by 1 when it does not, because an abort
costs more than a wait. The scores move with a handoff. Storing them for a wake would have changed a stored format.
Instead an unknown statement locks, so a wake costs a few readers a wait and nobody an abort. They were
[stored later](lock-queues.md#predictions-across-a-stop).

The design released the lock after 50 ms idle. A reader that sends a statement every 10 ms is never idle, so the timeout
counts from the grant, or from the end of the transaction's last wait. It applies only when someone waits. A session whose
lock has expired, and which has never written, takes no more. An expired lock at first came back on the successor,
which could cost 50 ms in each handoff. The timeout now also stands still during a freeze.

## Results

Three alternating runs of 10 s on a 32-core virtual machine that ran nothing else, 23ea805 against b2b178f. The first three
rows are `scripts/bench-locks`, whose clients have no think time, so 23ea805 fails less often there than the 21% above.

| Load | Before | After |
| --- | --- | --- |
| Read and then update at Zipf 1: failures | 1.1-1.9% | 0 |
| Mean latency of inserts beside a worker that runs 3 s jobs | 7.0-7.4 s | 1.1-1.2 ms |
| The same beside 200 write-then-read transactions per second | 3.2-8.8 ms | 1.0-1.2 ms |
| One hot row, 300 sessions, 1 ms round trip: commits per second | 82-134, and 99.4% abort | 228-294, and none aborts |

PostgreSQL with `FOR UPDATE` commits 217-225 per second on that row.

The `application` load first collapsed on this code too, and the predicted locks of its 20 long readers were suspected.
That guess was wrong: a trace of one run had 22 expiries in 3,186 releases with a waiter. The same mix in simulated time
(`tests/engine/contention.rs`, 2,500 commits per second, 1 ms between statements) has no abort:

| Wait of a reply with rows for the log | 0 ms | 1 ms | 2 ms | 3 ms |
| --- | --- | --- | --- | --- |
| Transaction latency, p50 / p99 in ms | 2 / 8 | 5 / 15 | 7 / 26 | 9 / 65 |

Each of its updates has `RETURNING`, so the hottest row is held for about 300 round trips per second, and saturates once a
round trip takes 3.3 ms. Anything that slows statements, such as compiling them, then queues every session on that row.
