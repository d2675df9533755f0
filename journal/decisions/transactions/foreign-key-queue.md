# A queue for foreign key actions and checks

## Problem

SQLite runs a row's actions at once and depth first, and keeps only a count of violations. PostgreSQL queues actions and checks, and runs
them after the statement, breadth first. Where two keys reach one row, a plain `DELETE` removed rows that PostgreSQL keeps or protects.
Three narrower fixes ([1](../../bugs/foreign-keys/action-order.md), [2](../../bugs/foreign-keys/restrict-after-cascade.md),
[3](../../bugs/foreign-keys/restrict-false-errors.md)) left five known issues. The count also needed
[second lookups](foreign-key-orphans.md) wherever orphans might exist, and is wrong once each statement has its own snapshot.

The order comes from `AfterTriggerEndQuery` and `ri_triggers.c`, and was then compared with PostgreSQL 15.

## Options

Only the last was built. The others were rejected from SQLite's source, without measurements.

| Option | Why not |
| --- | --- |
| Collect rows in the preupdate hook, and run SQL after the statement | `RETURNING` and autocommit end before the actions, the hook lacks virtual columns, and a trigger's statement has no end to run at |
| Run nested SQL statements from a callback | The guard against recursive triggers, the `AUTOINCREMENT` counters and the authorizer's list of tables each belong to one program |
| Compile the handlers into the statement, and keep only the queue in Rust | Chosen. It needs about 1,000 lines of C, since it uses SQLite's code generator |

## Choices within it

- **One event for each parent row**, not for each key, since a row's events are adjacent. It takes about 8 bytes for an integer key.
- **A child's lookup runs at its write** unless the statement can remove a parent or the key is deferred. So an ordinary insert queues nothing and needs no statement journal.
  A deferred key must not do that: its early lock would deadlock two transactions that insert a child and then lock the parent `FOR UPDATE`.
- **A child's check names its row, not its value.** A check by value is simpler, but scans an unindexed child once for each repaired violation.
- **SQLite's `AFTER` triggers.** Left inline, they would no longer see their row's cascade. All queued, they would reorder the updates of a full-text index.
  So only a trigger that uses a table within reach of the actions is queued.
- **A failed check inside a trigger is repeated at the statement's end**, since such a trigger runs before the statement's later rows. A `NO ACTION` check that a later action
  of the same inner statement would satisfy still fails.
- **`REPLACE` runs its actions at once.** Queued, they would delete the children of the new row.
- **A lookup through a unique index locks the parent's row**, and only tests the index entry for a newer commit. A lock on the entry missed `FOR UPDATE`, and
  made `SET code = code` wait. An `UPDATE` now compares its keys at run time to choose its lock.
- **Searches for children are no serializable reads.** The lock on the parent excludes new children, and an unindexed child would otherwise conflict with every write to its table.

## Results

Five generators with 1,000 seeds each ran 422,000 statements on both servers, of which 27,152 failed with `23503`. No answer or SQLSTATE differed.
Three of them fail if checks wait for the statement's end, and two if a later write of a row does not supersede its check. Of the 12 tests of concurrent
writes, 9 fail without the key-share lock and 4 without the lock of a key change. None needs the test of the index entry, since a commit now records a key change on the row too.

Medians of five alternating runs in ms, for one in-memory connection with and without the queue, in the test profile on a heavily loaded machine.
The baseline is SQLite's own enforcement, without the queries that predicted the order. There are 100,000 parents and 300,000 children.

| Statement | SQLite | Queue |
| --- | --- | --- |
| Insert all children | 322 | 254 |
| 100,000 inserts of one child | 64 to 132 | 63 to 135 |
| 100,000 updates of one child | 328 | 326 |
| Delete all parents, with a cascade | 411 | 313 |
| Update all parents, with a cascade | 787 | 718 |
| Delete a tree of 200,000 rows | 620 | 199 |
| 10,000 deletions of one parent of 41 keys | 379 | 180 |
| 100,000 deletions of one parent, with a cascade | 432 | 507 |
| 100,000 deletions of one parent without children | 93 | 172 |
| Delete all parents without children | 33 | 53 |

So a small deletion costs about 0.8 us more, presumably for allocating the queue and the dispatcher's frame.

## Left

- Events follow the order of the rows, which is physical in PostgreSQL and by rowid here.
- PostgreSQL checks an unchanged key again if the transaction has written the row before. Tenure does so only within a statement, so it can accept a consistent update that PostgreSQL fails.
