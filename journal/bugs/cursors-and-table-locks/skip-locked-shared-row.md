# Write skews through SKIP LOCKED and a shared row or a third transaction

**Found by** an independent tester of the engine's fixes (a model), and by the developer of [the first fix](skip-locked-commits-write-skew.md) (a model).

**Symptom.** A worker that had missed a job closed its queue and committed, although the producer had counted that job in the queue's row, or a third transaction had seen both the job and the open queue.

**Cause.** The first fix compared a worker only with the commits that it had missed, and exempted every row that both wrote.

**Fix.** A worker that has missed a commit takes the position before that commit in the serial order. It fails if a commit from there on has changed what it reads or writes, or if anybody has read from there on what it writes.
So while such a transaction is open, the writer logs the reads of all serializable queries. A transaction that only reads must not fail, so the worker's commit advances the snapshots of open ones, or fails if it cannot.
The check of readers runs in `Task::begin_commit`, since a large commit yields before that.

**Rejected.**

| Option | Why not |
| --- | --- |
| Compare the columns of the shared row | It closes only the first case |
| Validate the scan like any read | A long job from a sorted queue would never commit beside a steady producer |
| Follow only real dependencies from the missed commit | It misses a producer that commits and then asks whether the queue is still open, which breaks strict serializability |
| Know only the tables of autocommit queries | Any query of a table that a job writes would fail the worker |
| Fail the reader, as PostgreSQL can | Readers are promised no `40001` |

**Wrong guess.** Keeping a worker's snapshot after a missed commit lets an empty poll and a later query commit. It also kept a routine that polls from ever seeing a job, so a volatile call advances the snapshot.

**Tests.** `skipping_scans`, and `skipping_histories`, which searches a serial order for each of 600 generated schedules with batches and handoffs.

**Cost.** Failures per 100 finished jobs, in three runs of `scripts/bench-queue` on a loaded machine. The build before had none in any case.

| Queue | 1 worker | PostgreSQL 18 | 4 workers | PostgreSQL 18 |
| --- | --- | --- | --- | --- |
| By id | 0 | 0 | 0 | 19-27 |
| By id, with a monitor and a counter | 0 | 1-2 | 0 | 48-54 |
| Sorted | 0 | 4-7 | 0 | 50-60 |
| Sorted, with a monitor | 4-6 | 4-9 | 4-13 | 56-90 |
| Sorted, with a counter | 0 | 4-6 | 5-67 | 52-94 |

While a serializable transaction with `SKIP LOCKED` is open, autocommit queries record their reads, in a log of at most 2 MiB, and no batch of reads goes to a worker thread. That time was not measured.
A worker that has missed a commit is committed outside a batch, and fails if it writes pages. Version 6 transfers the log.

**Limits.** A repeated statement replaces its earlier scan, as if the rows that it then finds had been locked before. A handoff to or from fdb380dc transfers no scans.
