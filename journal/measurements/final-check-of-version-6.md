# Final check of 5700839b

A checker (a model) that wrote none of the code ran each part once, with optimized binaries, on 8 or 16 cores of a shared machine and one disk. No part lost or repeated
a commit, or gave a wrong answer. Two runs failed, and a third led to a bug. Each checker's planted violations were all reported: the audit's 100 self-tests and 5 histories
for `tenure-bench check` beforehand, and 15, 6 and 3 in the records or data of the three other checkers.

```sh
python -m pytest tests/audit; tenure demo
python tests/audit/audit.py local --binary tenure --handoffs-only --seconds 60 DIR    # and --seconds 200 with faults
tenure up --zones 3    # a new one for each line below; --no-restart for faults, and --compute small=3 for zone-outage
tenure-bench handoff --handoffs 60 --no-control    # and --handoffs 40 --workload list-append --keys 500
tenure-bench zone-outage --fault kill --workload list-append --repeats 3 --outage 6    # and pause, cut-off
tenure-bench faults --workload list-append --keys 500 --repeats 1 --outage 3
```

| Part | Commits | Peak a second | Completed handoffs | Faults | Violations |
| --- | --- | --- | --- | --- | --- |
| Audit, handoffs only | 69,046 | 1,360 | 1,999 | None | 0 |
| Audit with faults | 145,468 | 1,274 | 4,324 | 16 of processes, 4 of links; 18 damaged disks | 4 node exits (1) |
| Audit with zone faults † | 109,347 | 1,431 | 2,717 | 7 zone outages, 7 zone cuts; 12 damaged disks | 0 |
| `demo` | 25,114 | 3,000 offered | 2 | 1 writer killed | 0 |
| `handoff`, application | 437,522 ‡ | 3,000 offered | 60 | None | 0 (4) |
| `handoff`, list-append | 90,769 ‡ | 3,000 offered | 40 | None | 0 (4) |
| `zone-outage`, 100 databases | 295,577 ‡ | 3,000 offered | 0 | Zones: 3 killed, 3 paused, 3 cut off | 0 |
| `faults` | 106,605 ‡ | 3,000 offered | 0 | 4 nodes killed, 4 paused, 1 cut off | 0 (4) |
| Lists, sequences, advisory locks, notifications, temp tables, large commits † | 38,968 | 1,238 | 434 | None | 1 wait (2) |
| The same with faults † | 147,572 | 1,656 | 1,295 | 13 of nodes, 4 of links, 8 of zones | 0 (3) |
| Transfers through routines, cursors and migrations; a `SKIP LOCKED` queue of values to 320 kB † | 19,645 | Not measured | 375 | 20 of nodes, 6 of links, 4 of zones | 0 |
| Upgrade from 23ea805, deaca46, 48f26e56 and fdb380dc † | 4,675 before the kills | Not measured | 28 | Each old cluster killed under load | 0 |

† Uses a script outside the repository. The zone audit changes only the choice of faults, and the list checker no longer tolerates a lost `ROLLBACK TO`. ‡ All recorded transactions, with reads and aborts.

Each release wrote its fixture's schema and 10,000 rows to a running and a stopped database, and made five branches. Six of these (60,000 rows) were compared whole with its own answers, at the first start, at version 6, and after
writes and the loss of the page servers' disks. Six views that deaca46 evaluates wrongly were left out, and the two corrected answers of `tests/storage/formats.rs` were expected.

## Failures

1. Four paused nodes died of `SIGHUP` when the shell that had launched the audit exited. A paused `sleep` dies in the same way, so the launch was at fault. The record had no other violation, and the run was not repeated.
2. `CREATE INDEX` beside repeated updates of a whole table (3,500 rows of 3 kB) took 46.6 s, ended only after the load, and postponed a handoff for 44 s.
3. **Handoffs keep a dead gateway's advisory lock.** The checker excused nine waits of 18-23 s, which led to this case: a holder's gateway is killed and restarted, and a handoff is requested every 0.3 s. A waiter then got neither the lock
   nor its `lock_timeout` of 15 s in 170 s. The lock is free 2 s after the handoffs stop, and after 1.7 s without any. fdb380dc does the same. The cause was not read; probably each handoff restarts both timers.
4. The histories are valid, but the load fell behind: the application's by 5.8 s, beside other small clusters, and list-append on one database by 32 s, with 101,084 arrivals never sent. In `faults` it was 8 s behind before the first fault. These runs do not show the bound of 10 s.

A rehearsal on an earlier commit found two bugs. A canceled `BEGIN` failed the next statement, which is fixed. A locking `DECLARE` gets `0A000` after waiting for a type change, which is listed and occurred 3 times here.

## Not checked

- The audit has no zones, sequences, session-level advisory locks, notifications, HTTP queries, `ALTER TABLE`, job queues or gateway replacements, and only inserts at the weaker isolation levels. Only the parts marked † cover these, at under 1,700 commits/s.
- The transfers' checker judges neither errors nor waits under 80 s. A link fault excuses errors on every database.
- No part covers power loss or `fsync`, full disks, S3, TLS, several machines, the fleet's scale, restores, rolling upgrades, or SQL results against PostgreSQL.

## Other checks

A developer (a model) ran these on the same commit. Of 19 applications, 16 passed, as on fdb380dc. Of the 202 cases that first showed the round's bugs, 200 hold, and PostgreSQL's own result depends on its plan in the other two.
An install from a git URL and `cargo run --release -- up` worked on clean clones.

The tests of 49648f57 ran on two cores, in two halves and after a build on more: 3,039 of 3,040 passed, in 66 and 84 minutes. The other was a restore's intermittent refusal, which is fixed.
