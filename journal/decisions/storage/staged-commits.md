# Transactions of any size

## Problem

One commit was one record of at most 240 MiB, built from pages in memory. Adding a column with `DEFAULT now()` to a table of 274 MiB
failed with `54000`, as did `CREATE INDEX`, `DROP COLUMN`, a full `UPDATE` and `VACUUM` on a larger one.

## The log

Only the last option was built. The others were rejected on their design.

| Option | Why not |
| --- | --- |
| Page servers hold staged records until the commit | Their memory and the acceptors' disks grow with the transaction, and the backlog limit of 2 GiB stops it |
| Apply them at once, and undo them after a failure | A failover takes time in proportion to the transaction, and a branch or restore needs the undo too |
| Stage pages while the transaction runs, instead of a local spill | Reading them back needs uncommitted reads on page servers. `ROLLBACK TO` and repeated writes of a page reach the log |
| **Spill locally, and stage a consecutive run at `COMMIT`** | |

Any other record discards a run, so there is no abort record, and acceptors and elections are unchanged. The price is that nothing may append
meanwhile, which [`NOTIFY` did](../../bugs/log-and-election/notification-in-a-staged-commit.md). A run's pages ascend, so its layers are disjoint: a read
uses one of them, and compaction need not merge them. The commit record lists the staged pages, so a candidate that joins in the middle needs no state.

The simulator's check `atomicity` fails if a new term applies the staged records at the end of its log.

## Memory

Peak resident memory for a table of 480 MB, on a small compute node with 32 MiB of page cache:

| MiB | Idle | `INSERT` | `UPDATE` of every row | `VACUUM` |
| --- | --- | --- | --- | --- |
| Compute, with [journals in memory](../../bugs/shared-resources/journal-in-memory.md) | 29 | 141 | 719 | 735 |
| Compute | 31 | 140 | 178 | 211 |
| Acceptor | 20 | 62 | 65 | 66 |
| Page server, with 256 MiB of block cache | 36 | 274 | 450 | 484 |

A spilled page takes 8 bytes of memory, which extrapolates to 20 MiB at 10 GB. A map from page numbers would have taken about six times that.

## Pacing

A neighbour on the same thread and acceptors committed 320 times a second, open-loop, while an update of 170 MB committed. All roles shared one disk,
on a machine with a load average of about 50. The settings alternated, in three rounds.

| Uncommitted staged records | Neighbour's p99 in the commit, ms | Whole update, s |
| --- | --- | --- |
| No large transaction | 11 / 13 / 30 | |
| 16 MiB, as for other writes | 293 / 365 / 399 | 2.4 / 2.4 / 2.5 |
| 384 KiB, the first guess | 307 / 378 / 44 | 3.4 / 3.6 / 4.1 |
| 384 KiB, and a timer of 1 ms for each record | 16 / 20 / 21 | 3.9 / 4.0 / 4.1 |
| The same with 3 ms | 30 / 15 / 25 | 6.1 / 6.2 / 6.0 |
| **One record of 128 KiB** | 16 / 15 / 1,616 | 4.0 / 4.3 / 9.2 |

The runs with 384 KiB directly followed those with 16 MiB, and may include their uploads. The cause of the 1,616 ms is unknown.

**The goal of twice the quiet p99 is missed for a larger commit.** With the chosen setting and an update of 360 MB, on the same loaded machine:

| Neighbour, three alternating rounds | p50, ms | p99, ms |
| --- | --- | --- |
| No large transaction | 2.8 / 2.7 / 3.0 | 13 / 12 / 33 |
| While the statement runs | 4.0 / 4.1 / 3.6 | 14 / 13 / 37 |
| While it commits | 4.6 / 4.4 / 4.3 | 154 / 176 / 113 |

The cause was not isolated. Three acceptors, the object store and the spill shared the disk, so the next step is a run with separate disks.

Two later runs with 340 MB, at a real scheduling priority and with unchanged pacing, did not settle it. Other work still shared the disk.

| Neighbour's p99, ms | First run | Second run |
| --- | --- | --- |
| No large transaction | 12 / 14 / 13 | 169 / 136 / 12 |
| While it commits | 14 / 12 / 55 | 181 / 122 / 231 |

## A full disk

On a spill volume of 240 MB, with a table of 290 MB, a full `UPDATE`, `CREATE INDEX`, `VACUUM` and an update after a savepoint each failed with `53100`,
also while another process filled the volume. Each left the volume empty and the rows unchanged, and the node stayed below 200 MiB.
