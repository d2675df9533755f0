# The promises at e82037e6, under faults and load

A model that wrote none of the code listed the promises, recorded what clients sent and received, and checked the record.
No run lost a commit, read stale data, gave an id twice or failed `PRAGMA integrity_check`. It found one wrong answer, which is fixed.

## Method

A release build ran `tenure up --zones 3 --no-restart` on one shared machine with 32 cores, at load averages of 30 to 75.
Three databases had `tenure-bench`'s list-append load, one for each isolation level. A fourth had about 80 sessions of the mixed load of the
[earlier audit](write-buffer-audit.md#method), whose promises (P1, P2, P3, P5, P8, locks, sequences, keys and large transactions) it checks again.
That client is not in the repository. It gained these:

| Promise | Mixed load | Fails if |
| --- | --- | --- |
| A long query has one current snapshot | Sums and streamed results of 12,000 changing rows | A sum is not 0, lacks an acknowledged commit, or changes within a snapshot |
| Its reads are serializable | A scan of 24,000 rows, and then a write up to a limit | The limit is passed |
| Indexes are built beside writes | `CREATE [UNIQUE] INDEX CONCURRENTLY` and `DROP INDEX` | The integrity check or a sum is wrong |
| Routines' snapshots and handlers | Volatile and stable functions that sleep between statements, and catch an error | A sum is wrong, an increment is lost, or the error escapes |
| Advisory locks | Two counters, from clients and from routines | Two holders overlap or store one value |
| Notifications | Three counters and three listeners | One is lost, repeated, out of order or uncommitted, or a listener is closed without a fault |
| The loss of one acceptor, page server or controller is invisible | All | Any error other than a conflict |

Eight planted changes of the record and the final state were each reported.

## Results

| Run | Seconds | Faults | Handoffs | List-append transactions | Its commits/s | Mixed transactions | Violations |
| --- | --- | --- | --- | --- | --- | --- | --- |
| A | 95 | 13 | 395 | 324,909 | 3,230 | 39,736 | 0 |
| B, without large transactions and other DDL than indexes | 95 | 13 | 378 | 324,866 | 3,222 | 39,648 | 0 |
| Handoffs only, serializable list-append | 60 | 0 | 449 | 189,324 | 2,856 | 37,244 | 0 |
| Rolling upgrade from 48f26e56, serializable, without zones, routines, advisory locks or notifications | 60 | 0 | 121 | 189,331 | 1,983 | 24,153 | 0 |
| `tests/audit`, with its own load (P4, P6, P7, copies) | 60 | 6 | 1,458 | | | 46,470 | 7, finding 2 |

- A: the writer killed (twice) and paused; an acceptor with an old disk (twice), with an empty one, and paused; a zone destroyed with its disks, and one paused;
  every node killed; a gateway paused; a page server killed; a controller with an old disk.
- B: every other compute node killed (twice); a gateway killed (twice); a controller killed, paused and with an empty disk; a page server paused and with an empty disk;
  an acceptor killed; a zone killed, and one destroyed; every node paused.

A, B and the upgrade ran at once, and the upgrade fell behind its 3,000 arrivals a second. A fault was active for about 70% of A and B. Outside visible faults, the mixed load's longest wait
was 2.1 s, and 6.7 s in the upgrade. The first four runs showed 123,379 sequence values and 10,185 notifications. Three runs of earlier builds had 37 faults and no violation.

| Other check | Size | Differences |
| --- | --- | --- |
| Long queries against `--workers 0`: session state, volatile calls, portals, write skew, DDL, cancels | 588 results | None |
| Bursts of short reads from sessions with different settings | 87,260 reads, 22 handoffs | None |
| `tenure-bench handoff --workload reads --rate peak` | 1,053,634 reads, 30 handoffs | None |
| Old snapshots of rows that keep changing, also with evictions | 3,996 repeated reads | None |
| A serializable read through a random index, other commits, and a write | 3,107 transactions | All 509 with a changed result got `40001`, as did 67 others |
| Index builds beside many kinds of write, DDL, `VACUUM`, kills and handoffs, 185 of them on this build | 622 builds, 1,276 integrity checks, 25 branches | None |

Power loss, real partitions, S3, and data of 23ea805 and deaca46 were not checked. Nor were restores in place, idle leases, HTTP, or a failover of many databases.

## Findings

| | Fault | State |
| --- | --- | --- |
| 1 | A handoff or a timeout let an error reach the client that a routine's handler should have caught: 12 times in 40 handoffs, and in 28 of 60 timeouts. The interrupt skipped the handler, but kept the error | Fixed in 3f3a7d0a. The same script then had none |
| 2 | The full audit rejects `40001` after `ROLLBACK TO` under `optimistic`, or while the mode changes. In each of the seven, a concurrent commit had written a row that the undone statements read. The docs keep those locked only under `hybrid` | Open, in the checker |
| 3 | On earlier builds at load averages near 130: two of nine branches timed out on a page server beside spilled writes, two schema changes took 20 s in an upgrade, and one request outside a block that began with `DROP` got `40001` | Not reproduced, and not traced |

## Changed tests

These were read, and are at least as strict as before: reused keys in `tests/schedules/lockstep.rs`, the lock waiter in `large_moves.rs`, the refusals in `tests/recovery/upgrades.rs`,
and the planner's `lifecycle.rs` and `zone_balance.rs`. The simulator now exempts a released lease from P7, as the docs do, and since b064cd17 checks each release.
