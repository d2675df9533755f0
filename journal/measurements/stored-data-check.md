# An independent check of the changes to stored data

A tester (a model) who wrote none of them read their code, and ran local clusters with psycopg.

## Conversion of legacy values (fb2a18f7)

| Run | Result |
| --- | --- |
| 21 databases of 0.1.0, compared between 48f26e56 and this build before and after the conversion | Joins with untyped copies lost their rows, so [the conversion was removed](../decisions/sql/legacy-migration.md) |
| 120,000 rows under a foreign key, beside 2,558 checked statements, 9 kills of the writer, 21 handoffs and 9 branches at random LSNs | No difference from the model, and no integrity or foreign key error |
| The 21 databases after that removal | The answers of 48f26e56 |
| A directory store of 0.1.0, without and with `--adopt-store`; a zone check and a trigger of deaca46 | Unchanged until it was adopted, and then complete; as documented |

## Staged commits (4a1c64fa)

Random transactions with savepoints, failing statements, timeouts and `VACUUM` ran beside readers, small writes and `nextval`. The spill threshold was 64, 128 or 2,048 KiB.

| Run | Result |
| --- | --- |
| 2,053 commits and 391 runs of `VACUUM` or `REINDEX` under 128 kills, pauses, wiped disks and handoffs, 58 of them at a staging failpoint. Each read, and 400 branches and exports at recent LSNs, was compared with a model | No difference, and no integrity error |
| The same beside `NOTIFY` and `LISTEN` | Their empty record failed about 30% of the commits with `XX000`. After the fix, none of 157 failed |
| 6 restores in the middle of a run, with and without the acceptors' disks, and branches inside pending and discarded runs whose ancestor was then deleted | No staged page was visible |
| 80 random schedules of `ADD COLUMN` and `SET DEFAULT` on 15 types (e6498800), and 140 exports that were imported again | 10 schedules ended because a default of `-0` reads as `0`. No other difference |

## Fence lists and ticks (a5d29442, 12dc7715)

| Run | Result |
| --- | --- |
| 4 consecutive restores of 402 databases, each with a page server killed or paused while it wrote the indexes | 2 failed and were repeated. All rows were kept |
| Expiry after a stop | The store shrank from 47 to 13 MB within 8 s |
| A corrupt fence list | Databases are served. A restore fails and names it, also with `--skip-damaged`, until it is removed |
| A quiet database, a stopped acceptor, wiped page servers and a failing store | Each log was uploaded and trimmed within 31 s |

Not tried: a late upload that a fence list must hide.

## The output gate (5de942eb to 6c5a2c3f)

| Run | Result |
| --- | --- |
| 30 commits and 50 statements, while a preloaded library held every acceptor's `fdatasync` | No row of an undurable commit was visible. [Sizes and sequence values were](../bugs/other/undurable-sizes-and-sequences.md) |
| 22 requests while two acceptors were paused | Only the 3 that continue or end a confirmed snapshot were answered |
| 288,000 commits at three isolation levels, under 19 faults and 1,542 handoffs | Nothing was lost or repeated, and the list-append histories had no violation. One [orphan](../bugs/foreign-keys/deferred-check-after-head-attempt.md) had another cause |
| 17,049 random schedules of two sessions on a deferred key, after the fix of that orphan | No orphan and no integrity error |

## After the last fix (6a20f97c, a test build)

| Run | Result |
| --- | --- |
| 858,151 commits in 302 s on four databases, at three isolation levels, under 2,853 handoffs and 41 faults. 6 of those wiped a zone, and 2 killed every node | No commit was lost or repeated, no id or lock was granted twice, and no list-append history had a violation. The longest wait outside a fault was 1.2 s, and the longest freeze 532 ms. The checker flagged 2 idle connections that were found closed at `BEGIN`. A gateway had been killed during one idle period. The cause of the other was not confirmed |
| 455 large commits beside `NOTIFY`, under 73 faults and handoffs, with 196 branches and exports | No difference from the model |
| 1,478 `SERIALIZABLE` statements with held syncs | Only the gaps in generated rowids differed |

Not tried: power loss, outdated disks, cut links and a rolling upgrade.
