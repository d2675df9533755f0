# The CPU of interactive transactions

## Problem

The `application` load took 335 µs of the writer's thread for each commit, and so had no headroom at 3,000 commits/s.
An order took about 190 µs.

## Roofline

These are estimates from counts in a running cluster. Plain SQLite takes about 2.5 µs for a statement. A message takes about
2 µs in a batch, and the writer's half of an 11.7 µs round trip by itself. The log takes 3-8 µs in a batch, or three round trips.

| For each commit | Requests | Statements | Executions | Roofline, batched | Unbatched |
| --- | ---: | ---: | ---: | ---: | ---: |
| `application` | 4.9, of which 1.1 describe a statement | 3.3 | about 7, with descriptions | 25 µs | 55 µs |
| order | 5 | 4 | 8 | 25 µs | 57 µs |

A write must run when it arrives, to report its errors, and again if another commit has changed its pages. That adds
5-10 µs for any design that commits pages.

## Changes

The figures are µs in the `commit_cost` example on a **busy** 32-core virtual machine. The two builds of a row ran at the same
time, and each figure is the best of three. Identical code differed by up to 20%, so only large changes show.

| Change | Autocommit write | order | tpcb | application |
| --- | --- | --- | --- | --- |
| Stamped buffers | 4.3 to 3.8 | 81 to 61 | 70 to 63 | 59 to 49 |
| Plans outside SQLite's lookaside | 3.7 to 3.4 | 59 to 71 | 74 to 72 | 53 to 61 |
| Memory accounting without atomics | 3.4 to 3.0 | 71 to 70 | 72 to 61 | 61 to 62 |
| Batched commits | | 72 to 60 | 80 to 68 | 63 to 66 |
| Buffers that survive a rollback | | 60 to 69 | 68 to 73 | 66 to 68 |
| The last two together, at a lower load | | 55 to 39 | 51 to 33 | 41 to 38 |

Order never rolls back, so its fifth row is noise. Boxing the 104 bytes of `SqlError` has no valid measurement by itself.

**Stamped buffers.** SQLite can only empty its whole cache. A replacement cache that invalidates single pages would hide reads
from the read set, and FTS5 would keep its own stale cache. So SQLite still empties the cache and reads each page again, but gets
the page's previous buffer. Each page version has a stamp, and the copy is skipped if the buffer has it.

**Batched commits.** Queued `COMMIT` requests replay their logs in one SQLite transaction, and share one record. In a saturated
cluster a record had 3.8 commits of order or tpcb. Together with other changes to compute, it fell from 207 to 182 µs for order
and from 347 to 271 µs for tpcb, on the busy machine. It did not help `application`.

## What went wrong

**The first stamped buffers corrupted data.** They assumed that a commit writes every buffer that it has changed. SQLite skips
a page that it has also freed, so that buffer passed for its previous version. The engine's tests passed, because their deletes
were small or had a statement journal. The [audit](../../measurements/promise-audit.md) found it. Now a buffer that is unpinned under
an exclusive lock keeps its stamp only if it was written, and debug builds compare every skipped copy.

**The first batched commits lost the rows of a `COPY`.** A batch ran its `INSERT` once, without parameters. The digest matched,
since a `COPY` reports the change count of its last row, so one row of NULLs was committed. The random test had no `COPY`, and
nearly every write of the audit fired a trigger, which ends a batch. Both now reach this case, and fail without the fix.

| Guess | Result |
| --- | --- |
| A larger SQLite cache | 64, 256 and 1,024 pages gave 15.3, 14.2 and 14.3 copies for each commit of `application` |
| Thread migrations | At most 3 a second on an idle machine, and pinning gained nothing |
| Exits of the virtual machine flush the branch predictor | A `cpuid` in each request cost only its own time |
| Each connection compiles its own statements | Under 0.005 compilations for each commit once warm |
| The example's fastest window filters out noise | It was the last one, when most sessions had ended. Removed |
| A journal that refers to pages instead of copying them | Not built: journaling is 1.4-2.9% of the profile |
| Counting instructions with Callgrind | A run had not ended after ten minutes |

## Mutations

| Removed | Caught by |
| --- | --- |
| Dropping the stamp of an unwritten buffer | The random histories, through the debug comparison; `private_pages` also without it |
| Dropping stamps after a rollback | `private_pages` |
| Dropping the stamp of a buffer that SQLite filled with zeros | Nothing. No schedule that needs it was found |
| A batch's comparison of digests, or its use of the state at `BEGIN` | The random test in `commit_batches` |
| Its check of locks, or its recorded times and random values | `commit_batches` |

## What remains

The profile is flat. On an idle machine, copying has 9-13%, SQLite's interpreter 5-6%, waking other threads 3-9%, and nothing else
over 2.1%. The same requests take two to three times as long in a cluster as in the example, in nearly every function. That suggests
misses of the instruction cache and the TLB, which the virtual machine has no counters for.

- At 3,000 commits/s, the kernel has a third of the thread.
- 0.4 statements for each commit of `application` are undone to take a lock or a newer snapshot.
- A replay repeats the steps whose own pages are unchanged.
- `serial` columns write `sqlite_sequence` in every statement, which is 5 of the 16 page writes of an unbatched order.
