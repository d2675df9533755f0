# Suspected bugs without a confirmed cause

Independent testers (models) left these leads, mostly from reading. A developer (a model) followed them up, on clusters of
separate processes on one machine. Those that showed have their own `bug-` entries.

| Lead | What was tried | Result |
| --- | --- | --- |
| A deposed leader serves a replaced password, since `get_credentials` has no read barrier | 24 pending logins with the old password, across 8 pauses of the leader and the gateway | All got `28P01`. A leader answers nodes only within 500 ms of a majority's confirmation, and an election takes at least 700 ms |
| The [stop that hung](../../measurements/peak.md) for 13 minutes; an outdated index after a late write | 3,266 wakes, large writes and stops of 8 databases, with uploads every 30 ms, a retention period of 1 s, and 53 pauses or kills of page servers and an acceptor | The slowest stop took 2.1 s, and each wake had the last commit. The store was a directory, and the load of many machines was not repeated |
| The [protocol differences](../../measurements/assumptions-audit.md) lose or hide a write | Eight message sequences, each followed by a read of the table | A row was stored exactly if its reply had no error. Two differences are fixed, and docs/sql.md lists those of messages |
| Idle connections to the monitoring port end an acceptor | 300 of them at a limit of 256 descriptors, during 20 MB of commits | It kept running for those few seconds, but accepted no connection. These listeners have no limit of their own; the unit allows a million descriptors |
| `--max-connections` is not enforced | A limit of 20 | The 21st login was refused, and the first session went on |
| Cache misses under the write lock, and a cold `integrity_check` | 2,000 updates under `BEGIN IMMEDIATE`, and the check, on a cold 40 MB database | 1.3 s and 1.6 s on loopback, without an error. The time [grows with the round trip](../../decisions/engine/write-misses.md) |

These leads on handoffs were tried in the same way:

| Lead | What was tried | Result |
| --- | --- | --- |
| A stalled `pg_dump` postponed a handoff for 90 s | A client that stops reading a result of 60 MB, with and without `LOCK TABLE ... IN ACCESS SHARE MODE` | Only the holder of the lock postpones it, until it reads on. It is the case of [a long statement that cannot move](../replay-and-locks/slow-cursor-postpones-handoff.md), and every session is served |
| Frequent handoffs kept restarting a statement for 40 s | Up to 131 handoffs without a pause, beside a long update, query, sleep, routine and index build | Each ended within 2.1 times its usual time. `pg_sleep` is undone while it has slept under 100 ms, so over ten handoffs a second can delay it |
| A large `COMMIT` never ends without page servers | 200 MB, with both page servers killed for 100 s | It waited at 48%, and ended 6 s after their restart with all rows. [The wait is documented](../../../docs/guarantees.md) |
| 17 schedules that differed from PostgreSQL were never read | Their seeds are lost. Seeds 20000 to 20149 ran again, at `READ COMMITTED`, `REPEATABLE READ` and both mixed | None differed |

These were only read:

| Lead | Conclusion |
| --- | --- |
| A writer creates a log on an acceptor that is just joining empty controllers | Seen once by a tester, and not reproduced. The writer's connection stays open for up to 1 s, so it is possible. The acceptor then refuses the restore until its disk is emptied |
| A restore refuses a current disk at a former address | A [stated limit](../store-and-disk-identity/restore-counts-restarted-replaced-acceptor.md), with an override |
| After a restore, an advisory lock waited 59 s for a gateway that only the backup had | It fits the 60 s after which a silent gateway's leases are revoked |
| One stale catalog read | It fits a [forwarded call that ran after its 503](late-admin-call.md). The run did not record enough to confirm that |
| A paged listing; writes that are reported as failed | [Both](../store-and-disk-identity/paged-index-listing.md) were [fixed](../store-and-disk-identity/misreported-index-writes.md) |
| With hung syncs on two acceptors, `08007` took 20 s | It is the sum of two documented waits. The writer gives up after 10 s, and the gateway waits 10 s for a successor's election, which needs a sync too. Without the second wait, the commit could take effect after its error more often |
| An interrupted import's objects can stay for ever | An abandoned import gets a tombstone, and a sweep deletes its late objects. One that a catalog restore has forgotten gets none. Objects without an index look the same as those of a damaged database, so nothing deletes them unasked. This costs only space |
| A link passes pings but lacks bandwidth | No writer moves, which is a [documented limit](../../../docs/failures.md#limits). Replies still wait for a majority, so it costs only time |

These were seen late, and have neither a confirmed cause nor a test:

| Lead | What is known |
| --- | --- |
| No controller leads for minutes while one is cut off | It showed in 2 of 6 runs, whose proxy may have been saturated, and in neither of two later runs of 200 s |

Testers of zones and of reads from acceptors confirmed these. None loses data, and none has a fix or a test:

| Finding | Direction |
| --- | --- |
| With a full store, each cache miss streams all records between the page's first and last change from an acceptor. One session moved 750 MB/s | A page filter in the feed's request |
| With 2,000 tables, `DROP TABLE` takes 78 ms instead of 13-22 ms | Profile the update of the stored catalog |

Testers and authors of staged commits, sequences and the output gate found these, which have no test either:

| Finding | Note |
| --- | --- |
| A restore without one zone, in which a second member's disk is lost too, can start a log without the omitted acceptor's commits | From reading. It exceeds the fault model |

The [runs of mass failovers](../../decisions/control-plane/mass-failovers.md) left these:

| Finding | Note |
| --- | --- |
| A zone's pause soon after another zone's restart delayed clients for 6 to 21 s | Empty caches in front of a saturated store. In one run the leader also lost its leadership meanwhile, which was not traced |
| The controllers' memory grew by 7 MiB a minute at the end of [a soak](../../measurements/fleet-targets.md#soak) | No heap profile was taken |
| Page servers log thousands of "another process published a newer index" after mass failovers | Probably the queued uploads of replaced uploaders. No history had a wrong answer |
| After a wake has ended a stop, its late `Flush` logs that the acceptors' log lacks a committed LSN | Nothing is lost |

Testers of the operator's commands, of worker threads and of handoffs found these, which have no test:

| Finding | Note |
| --- | --- |
| A sorting query that stays on the writer's thread took 3.5-5 s beside a busy neighbour, and 140 ms on a worker | Probably the stall budget |
| Test clusters had no leader, without a fault, at a load average of about 150 | Not traced |
| After a wake overtakes a stop, the controller can warn that the log ends before a committed LSN | The stop's flush arrives late. Nothing is lost |

The last testers of the fixes left these, which have neither a confirmed cause nor a test:

| Lead | What is known |
| --- | --- |
| An import's converted boolean changes `typeof`, `json_array` and a concatenated date modifier in a view | The import checks only comparisons and numeric uses |
| `citext` ignores case without `public` in the `search_path` | PostgreSQL then compares it as `text` |
| A pipelined `SET TRANSACTION READ ONLY` without `BEGIN` permits writes | Seen once |
| An `INSTEAD OF` trigger can assign unchecked elements to an array of a domain | Seen once |
| A cursor that moves after `cluster upgrade` changes the form of its `ctid` | That form is not transferred |
| `RENAME` gets `42000` under some views with common tables. About 3.6% of generated queries with volatile calls get `42703` | fdb380dc refuses those queries too |
| An interrupted restore in place can leave an extra `recovered-<id>` after a catalog restore | Nothing is lost |
| An expired state gets 503 instead of 410 while the first page server is paused and not yet down | It ends with the pause |
| With SQLite's assertions, `x LEFT JOIN (compound subquery) ON <condition without columns>` can fail `pT->prereqAll!=0 \|\| !ExprHasProperty(pX, EP_OuterON)` in `sqlite3WhereBegin` | Seed 51 of `generated_statements_match` reached it through the rewrite of a right join, which now skips that form. The cause is unknown, and a left join that is written so may have its condition applied as a filter |
