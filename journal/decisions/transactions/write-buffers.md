# Transactions as write buffers

## Problem

An open transaction was a log of SQL and a set of private pages. It committed, took a newer snapshot and moved to another writer by
running that SQL again, and it derived its locks from statement text.

- An `UPDATE` of one row locked nothing. Eight workers made 109 claims of 100 jobs, and held one mutex row together 503 times.
- `READ COMMITTED` could not exist. Counting rows and then inserting one failed 636 times in 800.
- 53-100% of commits ran their statements again, which took a quarter of the writer's thread.
- About 40 of this journal's bugs came from replays or from locks derived from text.

## Options

| Option | Result |
| --- | --- |
| Keep replays, and lock the rows that the preupdate hook reports | Not built. A statement on a newer snapshot would still need all earlier ones run again, which is quadratic under `READ COMMITTED` |
| SQLite's session extension | 75 µs to apply two rows, against 5 µs for the statement |
| Intercept the B-tree cursor | 0.1-1.3 µs to apply a row in a C prototype. Triggers, constraints, indexes and virtual tables work unchanged. Chosen |

## Decisions within the design

**Keys are ordered bytes.** The prototype compared records with SQLite's comparator, which needs a connection and its schema. Bytes let
buffers, locks and read ranges be plain maps that move as data. The cost is a sort key for each collation, and an encoding of each stored
index entry that a cursor compares with a buffered one.

**An index entry's identity is all its fields.** SQLite identifies an entry of a `UNIQUE NOT NULL` index without its rowid, and the prototype
needed a special seek for that. With all fields, a changed rowid is a delete and an insert, and only the lock uses the unique prefix.

**The buffer is a log with an index.** Each write links to the previous one of its key. One length is then a savepoint, the start of a
statement, what a cursor may see, and what a handoff has sent ahead. A copy of the buffer for each cursor would be quadratic for drivers
that open a portal for each query. The cost is that repeated writes of one row all count against the limit.

**A cursor's position is a key,** not a pointer into the buffer, so a rollback needs no tombstone nodes. A first version of the seek passed
every deleted key after a miss. That is quadratic for "delete all, insert all" with a unique index, so equality scans stop at their prefix.

**An insert seeks the stored tree.** That costs one descent. It finds the old record, and it brings the page into the cache outside the write lock.

**A short statement that meets a lock is undone, and waits without a connection.** One that has run for a time slice waits in place, or it
would repeat its work for each locked row. Page misses already had that rule.

**A portal is data:** its execution, snapshot, buffer length, time, random seed and the number of rows produced. SQLite's suspended statement
is only a cache. So a cursor no longer has to be read to its end before a write, and no digest of its rows is needed.

**A transaction that writes pages commits each statement into private pages.** Keeping SQLite's transaction open was the first plan. But SQLite
rolls back a whole transaction when a write is interrupted, and without a replay a cancel under a savepoint would lose the earlier statements.
Temp tables have no private pages, so for them a patch makes an interrupt roll back only to the statement's savepoint.

**Which writers an exclusive transaction waits for.**

| Rule | Fault |
| --- | --- |
| Only those on its tables | No other commit applies while it is open. So each wait of a later statement is a certain deadlock, and a migration of two busy tables nearly always fails |
| All | Two loads that both outgrow their buffers wait for each other, and an idle writer of another table delays `CREATE TABLE` for 30 s |
| All, but overtake one that waits for it, and for a schema change one that is still open after 250 ms | Chosen. The page writer checks the row and table locks of those that it has overtaken |

Applying other commits both to the head and to the private pages would let every writer go on. It was not built: a rollback to a
savepoint would have to apply them again.

**A key that a statement finds absent and then inserts is no read.** Its lock protects it. Otherwise a page writer's commit, which counts as a
change of whole trees, would fail every concurrent serializable load of the same table.

**A cursor locks its reads as they are fetched.** Locks from text covered its whole range at `DECLARE`. Locking the rest would need its tables
as a whole, or a second run of the query. So under `hybrid`, a change of an unfetched row can now give the cursor `40001`.
