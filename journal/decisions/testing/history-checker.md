# Checking every answer of a benchmark

## Problem

A figure counts only if the run that produced it was correct, so the measured workload itself must be
checkable, at millions of operations. A search for a linearization is exponential in the worst case. A
list-append model needs no search, but reading whole lists is not the workload that Tenure is measured on.

## Choice

One model covers both. A read reports a list's length and *some suffix* of it, and an append may report its
position. A row with a version counter and a unique payload is then a list of which a read sees one value,
and `UPDATE ... RETURNING version` is an append of known position. The cost to the server is the
`RETURNING` clause, which was not measured separately.

Real-time order goes through a chain of one node for each completion, so the graph stays linear in size.

A position whose value nobody saw first looked like a natural graph node. It is not sound: the unseen value
can belong to the transaction on both sides of it, which makes a false cycle. Dependencies skip such gaps
instead, and a count checks that enough appends of unknown position exist to fill them. The count is the
weak spot: a write applied twice can hide behind one that never landed. Whole-list reads have no gaps.

Arrivals come from a thread of their own, because Tokio's timers round to a millisecond. CPU time comes from
process CPU clocks, because `/proc/PID/stat` rounds to 10 ms and `/proc/PID/task` forgets exited threads.

## Evidence

PostgreSQL 15.18 at 3,000 transactions/s was restarted with `pg_ctl -m immediate` in mid-run, once for each cell.

| `synchronous_commit` | `writes` | `list-append` |
| --- | --- | --- |
| `on` | valid | valid |
| `off` | 18 lost writes, 780 stale reads, 13 conflicting orders | 6 lost writes, 30 stale reads |

`tenure-bench check`, parsing included, on a shared 32-core machine with a load average of about 32:

| Transactions | Time | Peak memory |
| --- | --- | --- |
| 500,000 | 1.4 s | 219 MB |
| 2,000,000 | 7.5 s | 770 MB |

The generator is not free. On that machine it used 36 µs of CPU for each point read in a closed loop, and
about 150 µs for each write at 3,000/s, where every request wakes threads. Point reads at 3,000/s had a
median of 0.35 ms from their scheduled arrival, which bounds its pacing error from above.
