# Indexes beside writes

## Problem

`CREATE INDEX` was an exclusive transaction. At 5 GB it held back every commit for 20 s.

## Where the unfinished tree lives

Only the last option was built. The others were rejected on their design.

| Option | Why not |
| --- | --- |
| Private pages, committed at the end | A staged run admits no other record, so the commit alone blocks for seconds. Its page numbers collide with those that other commits allocate |
| A hidden table in `sqlite_schema` | Every new writer, branch, restore and export needs a cleanup, and the catalog and the last release must not show it |
| Pages that nothing refers to | `PRAGMA integrity_check` reports them, and a kill leaks them |
| **Leaves of the free list, reserved in the writer's memory** | |

SQLite ignores the content of a free leaf. So every LSN is a valid database without the index, and no format changes.
Publishing rewrites two fields of one trunk page. The price is that a failed build leaves the file larger until those pages are reused.

## Catching up

Comparing the changed pages of two snapshots would cover every kind of write, but an overwrite can change only an overflow page, which does not
name its row. So commits record rowids, in a bitmap, unless they leave the indexed fields unchanged. A round fetches the misses of 128 rows together:
one serial reader could not keep up with many writers of a database that exceeds its cache.

A write buffer holds index entries, so a transaction that wrote the table under the old schema must end before the last step. PostgreSQL
waits for those without holding back others. Here each attempt holds them back for 20 ms, and longer only if long transactions keep overlapping.

## Measurements

2,000,000 rows (480 MB, all cached), with 1,000 open-loop updates of the indexed column a second. The machine had a load average of 70-120 from
other work, and all roles shared its disk. Each cell is three consecutive builds in one cluster, so the versions alternated only by run.

| Run | Build | Time, s | Slowest commit, ms | Slowest commit without a build, ms |
| --- | --- | --- | --- | --- |
| 1 | SQLite's sorter, commits of 128 KiB | 2.35 / 2.32 / 2.25 | 23 / 29 / 44 | 50 |
| 1 | PostgreSQL 15 | 1.24 / 1.29 / 1.49 | 48 / 31 / 32 | 21 |
| 2 | SQLite's sorter, commits of 128 KiB | 2.68 / 6.27 / 3.89 | 65 / 302 / 126 | 35 |
| 2 | **Sorts on other threads, commits of 384 KiB with their offsets** | 1.55 / 1.97 / 2.40 | 16 / 43 / 102 | 21 |
| 2 | PostgreSQL 15 | 1.75 / 2.00 / 1.73 | 74 / 74 / 66 | 41 |
| 3, with 1,400,000 rows | **The same** | 4.26 / 4.43 / 1.53 | 1,343 / 2,524 / 270 | 589 |
| 3 | PostgreSQL 15 | 1.31 / 1.09 / 1.13 | 26 / 34 / 35 | 23 |

The two changes were not measured separately. Run 3 was overloaded before its first build. `DROP INDEX` took 30-60 ms in all runs.
**Neither goal is shown:** that no commit waits for 100 ms, and that a build is no slower than PostgreSQL's. Both need a quiet machine and 10 GB.
[The run at 10 GB](../../measurements/ten-gigabytes.md) missed both, on a loaded machine.
