# Audit of transactions as write buffers

A model that wrote none of the engine listed its promises, recorded what clients sent and received under faults, and checked
the record. No run lost a commit, gave an id twice, left an orphan or failed `PRAGMA integrity_check`. It found eleven other faults.

## Method

Release builds ran `tenure up --zones 3 --no-restart` on one shared machine with 32 cores, at load averages of 10 to 170. One database
had `tenure-bench`'s list-append load at 3,000 arrivals a second. Another had 61 sessions of a separate client, which is not in the repository.
It chose an isolation level for each transaction, and a fifth of its sessions had a temp table.

| Promise | Mixed load | Fails if |
| --- | --- | --- |
| P1, P5, P8 | Transfers with a ledger, savepoints and ignored errors | A commit is missing, repeated or invisible to the next read, or a rolled-back write is stored |
| P2, snapshots | Sums in one statement, in two, and through cursors beside their own writes | A sum is not 0 |
| Serializability | A sum, and then an insert or update up to a limit | The limit is passed |
| Row locks | Four mutex rows, by `UPDATE`, `FOR UPDATE` and `NOWAIT` | Two holders overlap or store one value |
| `SKIP LOCKED` | A queue, through a subquery, a query and a cursor | A job is lost or claimed twice |
| Sequences | `serial`, identity, `nextval` and `currval`, with rollbacks | A value is shown twice, or descends in real time |
| Keys | Four kinds of foreign key on 12 parents, and upserts | There is an orphan or a duplicate, or an increment is lost |
| Exclusive transactions | Indexes, columns, table copies, `VACUUM`, and loads of up to 45,000 rows | A load is partly visible |
| P3 | All of these | Outside a fault: an error other than a conflict, `40001` at `READ COMMITTED` or in autocommit, or a wait over 10 s |

The faults killed or paused the writer, killed every other compute node or every node, paused a zone, and restarted a node or a zone with empty disks.
Five planted changes of the final state were each reported. P4, P6 and P7 were checked only by `tests/audit`.

## Results at 3b12411d

| Run | Seconds | Faults | Handoffs | List-append transactions | Its commits/s | Mixed transactions | Violations |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `SERIALIZABLE` | 100 | 15 | 321 | 309,249 | 2,972 | 135,505 | 0 |
| `REPEATABLE READ` | 100 | 12 | 261 | 309,244 | 2,881 | 123,538 | 0 |
| `READ COMMITTED` | 100 | 13 | 263 | 309,243 | 2,774 | 137,256 | 0 |
| Handoffs, with 3 schema changes a second | 70 | 0 | 469 | 219,394 | 1,956 | 26,599 | 0 |
| Rolling upgrade from 48f26e56, serializable, without zones | 55 | 0 | 90 | 174,261 | 2,093 | 20,702 | 0 |
| `tests/audit`, with its own load | 60 | 5 | 758 | | | 21,397 | 0 |

The first three ran at once, and so did the last three, of which two fell behind their arrivals. Outside faults, the mixed load's longest wait was 1.5 s.
Faults excused errors for about two thirds of the first three runs. Their checker flagged three `57P02` outside a fault. Each was the first request
of a session with a temp table after its writer had been lost, which is correct.

Three comparisons ran on earlier commits:

| Comparison | Size | Differences |
| --- | --- | --- |
| Random interleavings of three sessions at the lower levels, against PostgreSQL 15, at ef6fd425 | 98,219 statements, 1,859 handoffs | Finding 11. Of 2,039 schedules, 77 reported another of two errors, 21 differed in whether an upsert waits, and 9 got a `40001` that PostgreSQL does not give |
| A random serializable statement, a concurrent write and a commit, against their serial order | 33,150 commits | None |
| Transactions of up to 30,000 rows a statement, with savepoints, cursors and DDL, against PostgreSQL 15 | 7,308 statements, 613 handoffs | Only PostgreSQL refuses some DDL with `55006` |

In the reduced cases, those `40001` were at `REPEATABLE READ`: a unique key had been freed after the snapshot, or a deferred key's children had changed.

## Findings

| | Fault | Found by | State |
| --- | --- | --- | --- |
| 1 | `TRUNCATE` at `REPEATABLE READ` left the rows that were newer than its snapshot | A written schedule | Fixed in 1e5a37e2 |
| 2 | `REINDEX` ran in the buffer, and its commit got `XX000` after a concurrent write | Mixed load | Fixed in 1e5a37e2 |
| 3 | An undetected deadlock of two schema changes after row locks stopped every writer | Mixed load | Fixed in 2ea4388b and 8a723975 |
| 4 | An `UPDATE` to the same value caused no conflict at `REPEATABLE READ`, so it was no mutex | PostgreSQL | Fixed in 1e5a37e2 |
| 5 | `ON CONFLICT DO UPDATE` with a false condition locked nothing | PostgreSQL | Fixed in f4ed0960 |
| 6 | A handoff caused `40001` in a transaction's first statement, 3 times in 271 handoffs | Mixed load under `lock` | Fixed in 8a3c7115 |
| 7 | The reads of a statement before `ROLLBACK TO` cause `40001`, unlike in 48f26e56 | `tests/audit` | Fixed for a refused lock in fa84023e. Otherwise documented |
| 8 | `FOR UPDATE` of an absent row did not queue, unlike in 48f26e56 | `tests/audit` | Fixed in 624ea69d |
| 9 | A table copy waited 10-15 s beside other schema changes | Mixed load | Not seen after 538dd74f |
| 10 | A write with a trigger got `40001` after waiting for an unrelated schema change | `tests/audit` | Fixed in 6b1a589c |
| 11 | A `READ COMMITTED` cursor `FOR UPDATE` omits a row whose primary key a later commit has changed | PostgreSQL | Open at 3b12411d |

The loads with invariants found none of the four wrong answers (1, 4, 5 and 11). Each needs a rare statement at an exact point of a schedule.

## The serial order of `tests/audit`

It took the order from hidden rowids, which a commit used to choose. A statement now chooses them, so the unchanged audit reported 209 wrong results.
A sequence cannot give the order either, since a transaction can take its value first and commit second. Each writing transaction now ends by updating
one row. The cost is that only the audit's increments can still commit in one batch. The list-append loads have no such lock.
