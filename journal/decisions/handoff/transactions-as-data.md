# Moving transactions as data

**Problem.** A transaction moved as its log of statements, and the successor ran that again. A result could then differ, a slow transaction
postponed the handoff, and every first statement after a freeze paid for a replay. With write buffers a transaction is data, but it can have
megabytes of rows, 100,000 locks and a long history of commits behind its snapshot. The freeze must not grow with those.

**Decision.** Everything that can be large is treated as a log, and the exporter remembers how much of each the candidate has.

| State | What tells the unsent part |
| --- | --- |
| Write buffer | The number of each write, so a rollback to a savepoint shortens the common prefix |
| Read set | An optional log of its reads, which only a handoff turns on. A merge of ranges restarts it |
| Locks | A comparison with a copy of each session's sent acquisitions. The candidate repeats them into its own table |
| Recent commits | The last LSN sent |
| Private pages | Their stamps, which ascend |
| Rows that a portal has produced | The address of their end |

A batch takes 256 KiB, and a transaction under 16 KiB is left for the final part, since most end before the freeze.

| Option | Why not |
| --- | --- |
| Serializing the whole lock table in the freeze | Simple, but it made the freeze proportional to the locks of the largest transaction |
| Sending every lock with an optional holder whole, since such a lock can be revoked | 3,000 point reads under `hybrid` left 73 kB in the final part. It now lists only the revoked ones |
| Deriving recent commits from the log on the candidate | A record has page changes, not keys |
| Marking every table as changed at the handoff | `40001` for each moved transaction that has read and writes, which P3 forbids |
| Reading each open cursor to its end | Unbounded. A cursor moves as its query, snapshot and position, and is the one thing that runs again |

**What the tests found.**

- A successor knows unchanged contents and schema by the LSN at which it started. An imported snapshot must get those LSNs, or an exclusive
  transaction's pages would not count as derived from the head.
- The transaction of a late read arrives after the successor has begun to trim its recent commits. The final part therefore names an LSN for each,
  which holds until that session's next request, through further handoffs too.
- Waiters keep their positions in the queues, but those behind an exclusive transaction all get the database at once, and the first to resume then
  got the row. That transaction's end now waits up to 500 ms for them.

**Lock waiters.** A request owns its transaction while it runs, so at first a waiter's buffer went in the final part, up to 32 MiB for all waiters.
The exporter now suspends such a step as a freeze would. The request lends its transaction, stays in the lock's queue, and repeats the step once the copy
is complete or the wait ends. Lending at each wait instead would need a change at every place that waits, some of which are inside a running statement.
