# Write skews through SKIP LOCKED and a shared row or a third transaction

**Found by** independent testers of the engine's fixes (models), and by the developer of [the first fix](skip-locked-commits-write-skew.md) (a model).

**Symptom.** A worker that had missed a job closed its queue and committed, although the producer had counted that job in the queue's row, or a third transaction had seen both the job and the open queue.

**Cause.** The first fix compared a worker only with the commits that it had missed, and exempted every row that both wrote.

**Fix.** One rule applies to every worker. If it has missed a commit, it takes the position before that commit in the serial order. It fails if a commit from there on has changed what it reads or writes, or if anybody has read from there on what it writes.
So while such a transaction is open, the writer logs the reads of all serializable queries. A transaction that only reads must not fail, so the worker's commit advances the snapshots of open ones, or waits up to 1 s for them and then fails.
The check of readers runs in `Task::begin_commit`, since a large commit yields before that.

Two additions give workers progress:

- A query that reaches its limit reports the sort key of its last row (`SortBound`). A job that does not sort before it leaves the result a right one, and is not missed. The translator passes the limit through
  the query's `OFFSET`, which leaves SQLite the row estimate of a constant `LIMIT`. Without a bound, every new match counts, so a form that the translator does not know fails closed.
- After two failures in a row of one statement or for one row, the next attempt locks its scans (`ScanLocks`). The row counts by itself, since short jobs would reset the statement's count while a long one starved.
  The lock expires, because a job may wait for its own insert on another connection.

**Failed attempts.**

| Attempt | Result |
| --- | --- |
| The same rule, without the two additions | An independent tester (a model) ran jobs of 300 ms from a sorted queue, beside a producer and a `count(*)`: 0 of 19 committed. Each attempt missed a new job, and the monitor had seen both that job and the claimed one |
| That rule only after an empty result. A worker with a job was compared with its missed commits, by columns | Cycles committed through a third transaction, and through a column that the producer had read in `RETURNING`, an upsert, a trigger or a wide table. An empty scan in a cursor, or in one statement with a claim, also got the weak rule |
| A repeated statement replaces its earlier scan, so that a transaction can poll | Testers found four skews in turn: a routine that picks the next queue, two values of `search_path`, a write between the polls, and the same with `ROLLBACK TO`. Two polls with different results have no serial order anyway, so the second now gets `40001` |
| Another worker's update of a row that passes the filter before and after is no new row | It can make a dependent job ready. Now only the rows that the scan itself has skipped are exempt |

**Rejected.**

| Option | Why not |
| --- | --- |
| Validate the scan like any read | Other workers' deletes would fail it too |
| Lock the scan always, or after one failure | Producers would wait for whole jobs, although the next attempt usually claims the missed job and then misses none |
| Follow only real dependencies from the missed commit | It misses a producer that commits and then asks whether the queue is still open, which breaks strict serializability |
| Know only the tables of autocommit queries | Any query of a table that a job writes would fail the worker |
| Fail the reader, as PostgreSQL can | Readers are promised no `40001` |

**Wrong guess.** Keeping a worker's snapshot after a missed commit lets an empty poll and a later query commit. It also kept a routine that polls from ever seeing a job, so a volatile call advances the snapshot.

**The same mistake elsewhere.** A delete from the nullable side of an outer join adds a row to the result too, as does one under a window. PostgreSQL refuses a locking clause in both cases. Those reads are now ordinary ones.
A new job could also take the key of a skipped one, and so be exempt. Such an insert now always counts as missed. An independent tester of this fix (a model) found the last two.

**Regression.** That tester stopped a queue by time whose sort key followed a payload of 3 KB: 0 of 12 attempts committed. The commit index kept 2 KiB of each record, so every job counted as missed, while the lock compared whole records and delayed nothing.
Now the index keeps 64 KiB of a new record whose first 2 KiB lack a compared field, and the lock compares the same copies.
At first it kept that much of every job, and the tester failed a queue by id by adding 42 MB of jobs during one job, which filled the index. That remains possible if the payload precedes a compared field.

**Tests.** `skipping_scans` has the cycles. `skipping_bounds` compares the misses with the change of the result, for each table layout, index, order and limit. `skipping_progress` runs queues beside a producer and a monitor.
`skipping_histories` searches a serial order for each of 1,200 generated schedules with batches and handoffs.

**Cost.** More workers get `40001`. In that tester's runs, 42-52% of the claims of Solid Queue's queries failed and 20% of Oban's, against none before. A query without a bound also fails for a job that sorts after its last row, where a serial order exists.
Two tests of progress with `ORDER BY -priority` therefore now use a plain column or expect `40001`.

While a serializable transaction with `SKIP LOCKED` is open, autocommit queries record their reads, in a log of at most 2 MiB, and no batch of reads goes to a worker thread. That time was not measured.
A worker that has missed a commit is committed outside a batch, and fails if it writes pages. A producer can wait for a third attempt. Version 6 transfers the log and the bounds.

**Still open.** Two kinds of worker without a bound can fail at every attempt, although fdb380dc committed them, at the risk of a write skew:

- Its producer locks a row that the worker writes, such as a counter, and then waits for the worker's scans. The deadlock ends that wait (`known_issue_worker_without_a_bound_commits_beside_a_counting_producer`).
- A routine in a block claims and runs the job, since the lock starts at the end of that statement (`known_issue_routine_without_a_bound_commits_its_job_in_a_block`). As an autocommit statement, it takes the database after eight attempts.

Taking the database would help both, but would stop all writers for a whole job. It was not built.

The tester also found that a serializable cursor omits a row which has changed since its `DECLARE`, although it is unlocked at the fetch (`known_issue_serializable_cursor_omits_no_row_that_is_unlocked_at_its_fetch`). fdb380dc does too. No fix was tried.

**Limits.** A handoff to or from fdb380dc transfers no scan that has claimed a row.

**Later.** The open wrong answer is now [an error](guards-for-late-and-early-cursors.md).
