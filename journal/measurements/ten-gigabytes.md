# A database of 10 GB

One table of 41,600,000 rows of 240 bytes, on a `large` compute node with 2 GiB of page cache. Three acceptors, two page servers, a directory store and
the spill shared one disk of a 32-core virtual machine. **Other work kept its load average at 35-190**, on the same disk too. The servers had a higher CPU priority.
[The changes](../decisions/storage/ten-gigabyte-rewrites.md) are described separately.

## Migrations

32 sessions updated random rows meanwhile, and the final sum matched their commits. The export went to a file system in memory, where it took 21.5 GB.
This is one run, before the last three changes: pages overwritten in place, read-ahead over written pages, and paced writeback.

| Step | Time, s | Slowest update | GB in the store afterwards |
| --- | --- | --- | --- |
| Load | 250 | | 18.9 |
| Wake with empty page servers; then a scan | 0.02; 48 | | |
| Two handoffs | 0.08, 0.07 | 61 ms | |
| `CREATE INDEX` | 104 | 246 ms | |
| `ADD COLUMN` | 0.006 | 24 ms | |
| `DROP COLUMN` | 161 | All of that time | |
| A partial index of half the rows | 57 | 121 ms | 22.9 |
| `UPDATE` of both indexes' column in every row | 1,018 | Nearly all of that time | 24.9 |
| `VACUUM` | 336 | All of that time | 35.9 |
| Branch | 0.2 | | |
| Export | 74 | | |

The peak on disk was 47.8 GB, in `VACUUM`, with 21.3 GB of spill. The acceptors never had over 0.4 GB together.

A second run, of 3b96429a with all changes, passed too. Its load average was 2-53, so the differences are not those changes' alone.

| Step | Time, s | Slowest update |
| --- | --- | --- |
| Load; a cold scan | 188; 29 | |
| `CREATE INDEX`; the partial index | 43; 53 | 51 ms; 119 ms |
| `DROP COLUMN` | 136 | All of that time |
| The `UPDATE` | 605 | Nearly all of that time |
| `VACUUM` | 255 | All of that time |
| Export | 60 | |

It peaked at 49.9 GB on disk, and the export at 21.4 GB in memory.

## A concurrent index build

1,000 open-loop updates a second of the indexed column, by a skewed key, timed from their scheduled arrival. Builds alternated with one PostgreSQL 15
server without a standby, with 2 GB of buffers and its default of two parallel workers. A probe synced 4 KiB every 10 ms.

| Three builds | Tenure | PostgreSQL |
| --- | --- | --- |
| Time, s | 90 / 101 / 107 | 73 / 37 / 37 |
| Commit p99, ms | 158 / 72 / 24 | 42 / 36 / 19 |
| Slowest commit, ms | 572 / 473 / 75 | 657 / 213 / 172 |
| The probe's slowest sync, ms | 156 / 146 / 52 | 96 / 128 / 120 |
| Load average | 150 / 128 / 87 | 162 / 99 / 82 |

**The goal of PostgreSQL's time is missed,** by 1.2 to 2.9 times. The writer's thread scans, merges and loads, between the other commits, and its profile is flat.
**The limit of 100 ms held in one build of three.** Many longer waits coincided with a slow sync of the probe. The two longest did not, and their cause is unknown.

## An update of every row

It changed a column without an index. A neighbour on the same thread and acceptors committed 320 times a second, open-loop.
Each column is three rounds in one cluster, so the versions did not alternate.

| | Before paced writeback | With it |
| --- | --- | --- |
| Statement, s | 90 / 100 / 99 | 130 / 126 / 106 |
| Commit, s | 27 / 41 / 32 | 28 / 47 / 16 |
| Neighbour's p99 before it, ms | 5.0 / 6.7 / 6.1 | 7.6 / 7.6 / 12.9 |
| In the statement | 135 / 453 / 71 | 4,416 / 62 / 22 |
| In the commit | 25 / 30 / 363 | 24 / 15 / 4.8 |
| p99 of a neighbour's `SELECT 1` in the statement, ms | 33 / 61 / 42 | 12 / 13 / 10 |
| p99 of the probe's sync in the statement, ms | 63 / 178 / 69 | 1,117 / 35 / 17 |
| Compute node's peak memory, MiB | 2,525 / 2,499 / 2,501 | 2,469 / 2,483 / 2,473 |
| Load average | 60 / 60 / 94 | 84 / 95 / 46 |

The second version also truncated its spill files in steps, which was then dropped.

**The memory goal is met.** With a full cache and no transaction, the node had 2,343 MiB, so the transaction took 126 to 182 MiB. That idle figure is itself
295 MiB above the cache's nominal size.

**Twice the quiet p99 held in one round of three.** In the other two, the probe was slow as well. That includes 7 s in which each sync took about 1 s, while the kernel
wrote back other dirty pages. A run with separate disks is still missing.

## Faults beyond the cache

With a table of 170 MB and a cache of 32 MiB, both page servers, both compute nodes or one acceptor were killed at a random moment of an `UPDATE`, its commit (twice),
`VACUUM` and a concurrent index build. All 15 cases left all or nothing, kept what was acknowledged, and passed `PRAGMA integrity_check` after a stop.
