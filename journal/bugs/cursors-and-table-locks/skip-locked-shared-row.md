# Write skews through SKIP LOCKED and a shared row or a third transaction

**Found by** an independent tester of the engine's fixes (a model), and by the developer of [the first fix](skip-locked-commits-write-skew.md) (a model).

**Symptom.** A worker that had missed a job closed its queue and committed, although the producer had counted that job in the queue's row, or a third transaction had seen both the job and the open queue.

**Cause.** The first fix compared a worker only with the commits that it had missed, and exempted every row that both wrote.

**Fix.** A worker whose query was empty and has missed a commit takes the position before that commit in the serial order. It fails if a commit from there on has changed what it reads or writes, or if anybody has read from there on what it writes.
So while such a transaction is open, the writer logs the reads of all serializable queries. A transaction that only reads must not fail, so the worker's commit advances the snapshots of open ones, or waits up to 1 s for them and then fails.
The check of readers runs in `Task::begin_commit`, since a large commit yields before that.

A worker that has claimed a row is still compared only with the commits that it has missed, but now by columns. An `UPDATE` reads its whole row, so it also reports the columns of its `WHERE`.

**Failed attempt.** The first rule applied to every worker at first. It closed all cycles, and the table below looked acceptable. An independent tester (a model) then ran jobs of 300 ms from a sorted queue,
beside a producer and a `count(*)` of the jobs: 0 of 19 committed, against 19 of 19 before. Each attempt misses a new job, and the monitor has seen both that job and the claimed one. With the narrower rule, 17 commit in that time.

**Still open.** A worker that has claimed a row can close a cycle through a third transaction (`known_issue_worker_with_a_job_cannot_close_a_cycle_through_a_third_transaction`), through its own read of a missed commit,
or through a column that the producer's write has read with its whole row (`known_issue_worker_with_a_job_cannot_write_what_an_update_has_returned`). Most of the tester's missed jobs sorted after the claimed one, and would not have changed its result. Limiting a sorted scan by the sort key of its last row
might make the first rule affordable. Locking the scan after a failure would give progress too, but producers would wait for whole jobs. Neither was built.

**Rejected.**

| Option | Why not |
| --- | --- |
| Validate the scan like any read | A long job from a sorted queue would never commit beside a steady producer |
| Follow only real dependencies from the missed commit | It misses a producer that commits and then asks whether the queue is still open, which breaks strict serializability |
| Know only the tables of autocommit queries | Any query of a table that a job writes would fail the worker |
| Fail the reader, as PostgreSQL can | Readers are promised no `40001` |

**Wrong guess.** Keeping a worker's snapshot after a missed commit lets an empty poll and a later query commit. It also kept a routine that polls from ever seeing a job, so a volatile call advances the snapshot.

**Regression.** At first, the same text and parameters sufficed to replace a scan. An independent tester (a model) committed a write skew with a routine that picks the next open queue, and with two values of `search_path`.
Now the settings, the tree, the filter and one end of the range must be equal too, and the statement may read no other table that its transaction has written.

The same tester found that an empty scan ignored every update by another worker, also of a row that this one had not claimed. Only a scan with a claim does now.

A second tester (a model) found two skews that the narrower rule had brought back: an empty poll, a write and the same poll; and an empty scan beside a claim from the same table.
An empty scan now outlasts a write, and counts by itself (`empty_scan_counts_after_a_repetition_or_beside_a_claim`).

**Tests.** `skipping_scans`, and `skipping_histories`, which searches a serial order for each of 600 generated schedules with batches and handoffs. It lets a claim that finds rows omit others.

**Cost.** No worker of `scripts/bench-queue` failed in two runs, as before the fix. These are the failures per 100 finished jobs of the failed attempt, in three runs on a loaded machine, beside serializable PostgreSQL:

| Queue | 1 worker | PostgreSQL 18 | 4 workers | PostgreSQL 18 |
| --- | --- | --- | --- | --- |
| By id | 0 | 0 | 0 | 19-27 |
| By id, with a monitor and a counter | 0 | 1-2 | 0 | 48-54 |
| Sorted | 0 | 4-7 | 0 | 50-60 |
| Sorted, with a monitor | 4-6 | 4-9 | 4-13 | 56-90 |
| Sorted, with a counter | 0 | 4-6 | 5-67 | 52-94 |

While a serializable transaction with `SKIP LOCKED` is open, autocommit queries record their reads, in a log of at most 2 MiB, and no batch of reads goes to a worker thread. That time was not measured.
From a database's first such query on, each `UPDATE` and `DELETE` records a second read. A worker whose empty query has missed a commit is committed outside a batch, and fails if it writes pages. Version 6 transfers the log.

**Limits.** A repeated statement replaces its earlier scan, as if the rows that it then finds had been locked before. A handoff to or from fdb380dc transfers no scans.
