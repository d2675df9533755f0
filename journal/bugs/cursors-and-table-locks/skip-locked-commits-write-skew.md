# `SERIALIZABLE` committed a write skew through `SKIP LOCKED`

Found by an independent tester of transactions (a model).

**Symptom.** A worker found its queue empty and closed it, while a producer that had seen it open added a job. Both committed.

**Cause.** Only the rows that such a query returned were validated, and not its scan.

**Fix.** The scan is recorded apart from the reads (`SkippingScans`). A commit that adds a row to it is *missed*, and so follows the worker in the serial order. The worker
fails only if that commit must also precede it: it read a row that the worker writes, or the scan was empty and the worker then read its writes. For that, commits keep their
reads in the commit index, from a database's first such query on.

**Rejected.**

| Option | Why not |
| --- | --- |
| Validate the scan like any read | A new job fails each worker whose query sorts, or gets less than its limit |
| Validate only empty scans | It fails a worker that polls an urgent queue before its usual one, and misses one that takes the last jobs |
| Lock the scan | Producers wait for whole jobs |
| Count a row that both write | Producers and workers that share a counter would fail, as they do in PostgreSQL |

**Tests.** `skipping_scans`.

**Cost.** A copy of each commit's reads in such a database, which was not measured, and three fields of cluster version 6. A worker gets `40001` if it writes a row that
the producer of a missed job has only read. A sorted query counts as missing every new job. Before `cluster upgrade`, a handoff turns an empty scan into an ordinary read, and drops the others.

This rule missed some write skews, and [has been extended](skip-locked-shared-row.md).
