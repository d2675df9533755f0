# Bulk loads and cache misses

`scripts/bench-loads` times eleven loads beside PostgreSQL, and `docs/performance.md` has the results. Large
results, scans and `CREATE INDEX` were level with it from the start. The gaps were `COPY` in, a working set
larger than the cache, and [literal SQL](../sql/literal-sql.md).

## COPY

Each row was a step of its own, with its statement text, a plan lookup, a coroutine and an output. Now a step
carries 256 KiB of packed rows, and one call runs the `INSERT` for each. The decoder finds delimiters with
`memchr`, and a large record's buffer is allocated once.

The guess was that the steps were the main cost. In the profile of the gateway and compute, the largest was
the kernel zeroing fresh memory, at 27%: the transaction's pages, its record, and each copy of that record on its
way to three acceptors. A transaction is still one record, so none of it is sent before its commit.

## Misses

The profile of uniform reads on a table of three times the cache was led by opening and closing SQLite
connections. A statement that waits for a page holds its connection, the responses arrive in bursts, and the
pool kept only 16. It now keeps a further one until 4,096 others have been returned since its last use, as long
as memory is plentiful.

The next cost was a message, a task and a wakeup for each page, and a page server runs only eight reads of one
database at a time. So the misses of one turn of the event loop now share a request, of up to 32 pages, unless
that could make one of them wait for ingest.

The first version yielded inside the future that the misses share. The second miss polled that future, which
ended the yield, so every request had two pages. A test of the batch size found it. Each miss now yields
before it polls.

## Measurements

A `small` database, before and after all changes of this entry and [the allocator's](allocator.md). The runs
alternated on 18 reserved cores of a shared 32-core virtual machine whose other cores were busy. The pool and the
batches were not measured apart.

| | Before | After |
| --- | --- | --- |
| `COPY` in, s | 5.2 / 3.8 / 5.5 | 2.3 / 5.1 / 3.6 |
| Scan, s | 0.61 / 0.59 / 0.65 | 0.62 / 1.03 / 0.96 |
| Reads/s | 10,612 / 8,253 / 10,970 | 29,273 / 26,119 / 32,849 |
| Updates/s | 7,307 / 6,550 / 8,727 | 8,885 / 8,107 / 10,440 |

The gain of `COPY` is within the noise. The scan was slower in two runs, which is not explained: it starts as
soon as the load has committed, so it may have waited for ingest. These runs predate
[the release of the write lock at a miss](write-misses.md).

A thread still pools only 64 coroutine stacks. More concurrent misses than that were not measured.
