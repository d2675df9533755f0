# Several executors apply one batch of commits

**Problem.** One executor needs 35-50 µs to apply an `application` commit, so it would limit a database to 20,000-28,000 commits a second. Statements on executors
also read snapshots that commits have passed, and the shared page table had only head versions.

## Parts

**Decision.** The executors of a batch claim its B-trees, first those of their own tables and then any others. Each writes its trees as one *part*. The one that
finishes last joins the parts into one record, so the writer's thread gets one result. A batch uses one executor for each 48 writes.

| Choice | Option not taken, and why |
| --- | --- |
| Executors claim trees | With a fixed assignment, each batch waits for its slowest executor, also for one that is descheduled or parsing the schema. One table with three indexes would be one part |
| A patch sends SQLite's allocations to one free list, which executors edit under a mutex | Pages reserved for each part need an estimate, a failure when it is too low, and a return of the unused ones. They also put the free list's work on the writer's thread |
| A freed page is reusable from the next commit on | Its part may still have it among its changed pages |
| The join checks the size limit | The design made such a batch one part, so a database with a limit would have gained nothing |
| A failed part leaves the batch to the writer's thread. Only a timeout also stops the next batches | A pause of 100 ms after each page miss would keep a partly cached database on one thread |

The join fails unless the parts are disjoint, none has page 1, each allocated page is written or freed, and each new page is in the record. These checks run in release
builds. The shadow mode also applies each batch on one connection, and compares the entries of each tree, the marks and `integrity_check`.

**Not built.** One B-tree is never split among executors, and only one batch is in flight. A table without an index therefore has one executor.

## Old page versions

While executors are in use, a superseded page that a snapshot can read stays whole in its slot of the page table, and not as a delta in the writer's history. Both
count against a quarter of the cache. One queue holds their keys. Each new version pays for three visits, which drop a version that no snapshot can read or move it to
the end. A reader whose SQLite buffer has the head's stamp takes no lock, so page 1 and the roots stay in every core's cache.

*Wrong guess:* that this would make publishing cheap by itself, since no delta is computed. It still took 4.2% of the writer's thread, against 5.0% before: each slot and
reference count was in another core's cache. The writer now prefetches those of a batch together, and an executor removes and frees the expired versions.

## What made the queue slow

| Cause | Change |
| --- | --- |
| A statement that had to log the mark of a sequence took the write lock. The queue then refused all its waiting commits, and each was applied by itself. This is the probable reason why executors cost `order` 8-21% | The statement waits for the next batch, which stores the due marks |
| A refused commit waited for the write lock only to find its conflict, with the same effect | It looks for the conflict first, and can join the queue again |
| The queue refused every commit while the log was paced | It waits for capacity |
| Each commit's reads were compared with every earlier write of its batch, and each locked read with every running write | A bitmap of hashes answers first |
| **A mistake of this work:** with all commits in the queue, autocommit writes at Zipf 1 fell from 93,000-102,000 to 15,000-24,000 a second on a quiet machine. A local batch chains the updates of a hot row, whereas in the queue each holds its lock for two hops | While over four fifths of the recent commits are autocommit writes, none goes to an executor. A batch of one or two commits that a session waits for stays too |

A load of only autocommit writes therefore gains nothing from executors, even if its statements are expensive and never conflict. Running each turn's writes as one job over
one buffer would keep the chaining.

## Figures

5a9d2ee3 and 2627bf48 ran alternately on a quiet 32-core machine, with 600 sessions on `large`, and 300 for the hot row. The third pair had a noisy host. The newer build also runs
statements on executors and has a link thread, so only the second row shows one change by itself.

| Commits a second | 5a9d2ee3 | 2627bf48 |
| --- | --- | --- |
| `application` at Zipf 0.5 | 8,329 / 9,068 / 8,167 | 13,594 / 12,219 / 11,440 |
| The same with one part for each batch | | 11,536 / 12,440 / 11,861 |
| Autocommit writes | 92,749 / 99,594 / 80,804 | **85,653 / 86,943 / 76,204** |
| `application` at Zipf 1 | 4,756 / 4,995 / 4,189 | **4,105 / 4,348 / 3,999** |

**Parts show no gain yet:** the ranges overlap. At 12,000 commits a second one executor is enough, and the writer's thread is the limit. The changes to locks and publishing were not
measured by themselves.

## Local figures

Each cell is one window of 2-3 s on a shared 32-core machine, without link-time optimization. They are leads, and not results. 82a5695f also runs statements on executors,
so no cell shows the gain of parts alone. `TENURE_MIN_PART_WRITES=1000000` turns parts off for such a comparison.

| Commits a second on `large` | 5a9d2ee3 | 82a5695f | The same without executors |
| --- | --- | --- | --- |
| `order`, 600 sessions | 4,366 | 7,830 | 5,984 |
| `application` at Zipf 1, 300 sessions | 4,364 | **3,584** | 4,125 |

- Parts without statements on executors gained nothing: 4,846 `application` commits a second at Zipf 0.5 against 5,183 before, both under `perf`. The writer's thread was the limit.
- With those statements it was 6,803, and the writer's thread still took 146 µs for a commit. The queue had 15% of that: publishing 4.8, waking executors 3.6, the commit index 3.3 and
  validation 1.6. Locks had 8.4%. The prefetch did not lower the share of publishing, because the list of a slot's old versions was still in another core's cache. That list is now prefetched too, which has not been measured.
- In 82a5695f the hot row keeps the executors active, and is slower with them.
- sysbench's `oltp_read_write` with 256 sessions has a quarter of PostgreSQL 18's rate: 1,821 against 6,803 at `READ COMMITTED`, and 70 against 268 when serializable. Each transaction reads
  hundreds of the few thousand hot rows, so the serializable rate probably needs a limit on the transactions that run at once.
