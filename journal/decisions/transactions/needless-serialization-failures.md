# Serialization failures that PostgreSQL or 48f26e56 do not have

## Constraints at `REPEATABLE READ`

PostgreSQL's constraints see every commit, and ours saw the snapshot. Seeds 158, 180, 230, 246 and 282 of `tests/schedules` got `40001` for a
freed key or a deleted child.

| Option | Outcome |
| --- | --- |
| Advance the snapshot if no read has changed | Not built. Later reads would show newer commits |
| Keep both rows of a reused key visible, as PostgreSQL does | Not built. A B-tree has one entry for a rowid, and SQLite's plans rely on unique indexes |
| Run the statement again at the head, validate its reads, and return to the snapshot | Chosen. After a reused key, all later statements run that way, and can get `40001` |

The first version checked the schema after the attempt, so a statement could report a type error from a newer schema. An existing test found that.

Seeds 0 to 999 then showed three other differences:

- `ON CONFLICT DO NOTHING` met a visible duplicate before a newer one of its primary key, and did nothing. It now gets PostgreSQL's `40001`.
- An insert of one row without a parent gets `23503` at once, where PostgreSQL first waits for another insert of its key and then fails too (587, 924, 986). [Fixed later](../../bugs/foreign-keys/orphan-insert-skips-duplicate-wait.md).
- After a reused key, `SKIP LOCKED` omits a row that a later commit has deleted, where PostgreSQL gives `40001` (654). Not changed.

Seeds 1000 to 1499 at `READ COMMITTED` and at mixed levels showed these:

- A child that a later commit had given another parent still caused `23503` (1087). That statement now runs at the head too.
- A statement that waited for a row keeps its write lock although it then skips the row, so a duplicate insert waits for its `23505` (1120, 1476). [Fixed later](../../bugs/cursors-and-table-locks/skipped-row-delays-insert.md).
- One server gives `40001` where the other waits or succeeds (1063, 1275, 1455), or PostgreSQL waits despite `NOWAIT` (1464). Not changed.

Seeds 20000 to 20699 and 21000 to 21699 ran at each level, a third of them with handoffs. In the first range, one run ended at its fifth difference, and those of
`optimistic` and `lock` when the overloaded machine's controllers had no leader.

One serializable schedule was rejected, wrongly (21504, `lock`). The check had moved an update ahead to a state in which it changed no value. It now moves only
transactions that keep no write.
Below that level, 14 seeds differed. None is changed:

| Difference | Seeds |
| --- | --- |
| The early `23503` above. Checking later would give every insert of a child a statement journal | 20085, 20272, 21498, 21510 |
| The write lock on a skipped row above | 20196, 21641, probably 21442 |
| A waiting insert already holds its other unique key | 20448 |
| After a reused key, a child can refer to a parent that is newer than the snapshot. PostgreSQL gives `23503` | 20628 |
| A first statement that has waited takes its snapshot afterwards | 21615 |
| Only PostgreSQL waits or deadlocks | 20201, 20362, 21004, 21040 |

## `ROLLBACK TO` under `hybrid`

The client has seen the results of the undone statements, so the commit validates their reads. Releasing their locks let another write fail that commit.

| Option | Outcome |
| --- | --- |
| Forget the reads of an undone write | Not built. Its row count, and the absence of an error, are results |
| Keep every lock, as 48f26e56 did | `SKIP LOCKED` [omits free rows](../../bugs/replay-and-locks/rollback-to-kept-locks.md) |
| Release row locks, and keep read locks if the transaction wrote before the savepoint | Chosen. Locking clauses get the rows at once. A write waits, which it would not in PostgreSQL, instead of failing the holder |

A transaction without an earlier write releases everything, since it can commit as a reader. Unlike in 48f26e56, it can get `40001` if it writes again.
The first version also kept the read locks of a statement that had failed with `55P03`, which made the holder of that row wait.

## A predicted lock beside an open cursor

The lock helps only if the snapshot advances, and a transaction that has only read must not fail at a later fetch.

| Option | Outcome |
| --- | --- |
| Keep the snapshot | The following update gets a `40001` that 48f26e56 did not have |
| Advance if no table of the cursor has changed | Not built. It fails for a cursor over the ids of the table that is updated |
| Run each cursor's query again, up to 1 MiB of rows, and move it to the head if its reads are unchanged | Chosen. It runs only after a conflict, and not again once it has failed |

## The size at which a transaction becomes exclusive

48f26e56 allowed 8 MiB of changed pages, which is far more small rows than 8 MiB of buffer. Three alternating runs of debug builds on a loaded machine:

| Load | 8 MiB in all | 8 MiB for a statement, 32 MiB in all |
| --- | --- | --- |
| 24 updates of 5,000 rows, 50 ms apart | 1.46-1.52 s | 1.76-2.01 s |
| The longest wait of an insert into another table beside them | 905-920 ms | 103-136 ms |
| The same for a query | 18-32 ms | 38-50 ms |
| `COPY` of a million rows | 2.52-2.60 s | 3.44-3.48 s |

So the larger limit applies, except to `COPY`. A still larger one would lengthen the commit's stall of the writer's thread.
