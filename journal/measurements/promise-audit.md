# Auditing the promises

The fault tests and the history checker were written together with the system, so they could share its blind
spots. [`tests/audit`](../../tests/audit) starts from the documents instead. It uses psycopg, the admin API and
`tenure db export`, and none of the project's Rust test code.

## Design

A sum of balances misses a transfer that ran twice, and a search for a serial order needs a restricted workload
such as list appends. So the database is made to state its order: each transaction inserts its id into a table
without a unique key, whose rowids follow the commits. Half do so through a trigger, which keeps them out of batches. The checker runs every
recorded statement again on plain SQLite in that order, and compares each result and the final tables. A read
selects the last commit, which gives its position. Any SQL can be checked this way, in linear time.

The cost is that these transactions all change one page, so concurrent ones always take the path that runs
them again. Increments of four counters skip that table to cover the other path, with a check of their own.

Seven databases cover the three `concurrency_control` modes and both `session_state` policies. All have an idle
timeout of 30 ms, a continuous stream of handoffs, 15% of them cancelled, and of stop requests. Three have one
client that keeps leaving. Statements are randomly literal or parameterized, text or binary, named or unnamed.

## Promises and checks

| Promise | Check |
| --- | --- |
| P1: an acknowledged commit survives and is visible | It is in the final order, ahead of everything that started after it: `lost_commit`, `stale_read` |
| P2: one writer, strictly serializable | Every result matches the replay, and the order matches the clients' clock: `wrong_result`, `real_time_order`, `dirty_read`, `lost_update` |
| P3: no error from a handoff, at most 10 s | Outside faults, the only error is `40001` for a transaction that is documented to conflict: `error_without_fault`, `slow_request` |
| P4: state pins or moves, and is never silently lost | Temp tables, `PREPARE`, a PRAGMA and `SET` are read back continuously: `session_state_lost`. No handoff starts and completes within a pin: `handoff_under_pin` |
| P5: no replay | No id appears twice: `duplicate_commit` |
| P6: a session or `57P03` within 15 s | Every connection through a healthy gateway: `slow_connect`, `undocumented_error` |
| P7: no stop under a lease | No successful stop, or state `stopped`, between a connection and its last successful request: `stop_under_lease` |
| `40001`, `57P03` and `57P02` mean no effect, and the transaction stays failed | The client carries on with an insert and a `COMMIT`. The id must be absent: `failed_but_committed` |
| `08007` comes only from a commit, and is final if it took under 10 s | `undocumented_error`. If it committed, it precedes all that started later: `real_time_order` |
| One lost acceptor, page server or controller is invisible | Such a fault permits no error: `error_without_fault` |
| `RETURNING id`, `COPY`, savepoints, indexes, foreign keys and schema changes are right | Part of the replay. Generated ids are replayed as explicit ones, so a reused id fails |
| The writer, a wake and an export agree | Tables, `integrity_check` and `foreign_key_check` from each: `wrong_final_state`, `final_states_differ`, `integrity` |
| Nodes recover by themselves and never panic | `failure` |

`test_promises.py` plants 29 violations, at least one for each check. For a real one, all acceptors were rolled
back by a second together, which is beyond the fault model: the audit reported 211 lost commits, 60 dirty reads
and 10 counters with lost updates.

## Runs

All used optimized builds with debug assertions. On one machine, a shared 32-core virtual machine, faults were
kills, pauses of up to 17 s, empty, outdated and corrupt disks, and rolling restarts, of one node up to all of
them, often with a second group failing during the recovery. The other runs had 16 machines, one for each node
and one for the clients and SeaweedFS.

| Machines | Commit | Seconds of faults | Faults | Transactions | Completed handoffs | Result |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | 4ce0328 to 95b1135, 14 runs | 3,880 | 420 random | 892,120 | 22,932 | Finding 3 |
| 16 | 2582784 | 250 | 13 power losses, 4 of them of every node but the gateways; empty disks; 17 partitions, 10 of them one-way | 70,330 | 1,412 | Valid |
| 16 | 2582784 | 300 | Disks lost or outdated behind a partition, a split in halves, a gateway cut off for 70 s, clocks off by an hour, three machines destroyed | 104,267 | 1,700 | Findings 1 and 2 |
| 16 | 37d2699 | 130 | Nine that must be invisible | 58,025 | 795 | Valid; longest wait 0.38 s |
| 1 | fbe1d41, 3 runs | 720 | 75 random | 159,803 | 4,270 | Valid |
| 16 | fbe1d41 | 190 | Power losses with lost disks behind partitions, one-way partitions, a destroyed acceptor | 66,995 | 1,065 | Valid |
| 16 | fbe1d41 | 110 | A gateway cut off for 70 s, then power loss on every node | 36,335 | 634 | Valid |
| 1 | acd685f, 3 runs | 450 | 56 random | 97,177 | 2,800 | Valid |

No run lost, repeated or reordered a commit, returned a wrong row or lost session state. Outside visible faults the
longest wait was 0.77 s, and the longest connection through a healthy gateway took 14.01 s.

## Findings

1. **A waiting login got `57P02`,** when its gateway returned after 60 s and closed the sessions of its revoked
   leases. P6 permits only `57P03`. Fixed, with a gateway test. The audit first missed it, because libpq hides the
   SQLSTATE of a failed connection and the client accepted any unfamiliar refusal. It now requires the hint to retry.
2. **Sessions without temp objects get `57P02` in that revocation.** That is the right code, since they must
   reconnect and a commit in progress gets `08007` first, but the guarantees did not name it. They do now.
3. **Six sessions with temp tables seemed to close without `57P02`.** When it directly follows the `40001` or `08007` of
   the lost request, libpq reads it between requests and passes it on as a notice. With a notice handler every
   later case had its `57P02`. The guarantees mention it.
4. **Every cancelled handoff logged that its candidate's node was down.** The writer cannot know why. Reworded.
5. **A cold `PRAGMA integrity_check` is slow, which is still open.** Reading a cold 40 MB database and checking it
   took about 25 s at a round trip of 2 ms, or one round trip for each page. The likely cause is that the check walks
   backward, and read-ahead detects only ascending misses.

Three alarms were the audit's own: a batch sent as a prepared statement, a wait that included the cleanup after an
error, and six paused nodes that got `SIGHUP` when the shell that had started the audit exited.

## Changed tests

The assertions, limits and workloads changed since fc44460 were read again. One was weaker without need: a test of
discarded executions had gone from more than 40 round trips to more than 0. It makes 109 in every run, so the bound
is back. The simulator now skips its liveness check when a destroyed acceptor and an outdated disk share a log, but
it did not generate that case before, and it is beyond the fault model.

## Not covered

The load is closed-loop, from one Python process, at a few hundred transactions a second. TLS, drains, branches,
imports, catalog restores, full disks and a failing object store are left to the other suites. A local run has no
partitions and does not test `fsync`. During a visible fault any documented error is accepted for any database.

## Links, autocommit failures and branches

A comparison with the documented promises found no link fault, and nothing that a shared commit of several
sessions' writes could break: no failing autocommit statement, generated id or unique violation. Shared locks, key ranges,
deadlocks, cancels, branches and imports were missing too.

| Guess | What showed it wrong |
| --- | --- |
| One interpreter can run all clients | 110 threads ran 210 transactions a second, so writes seldom met. A process for each database ran 1,020 on the same busy machine |
| A failed statement commits nothing | `failed_but_committed` for `OR FAIL` and `RAISE(FAIL)`, which keep earlier rows as documented. The audit now expects exactly those rows |
| psycopg reports every error | One `25P02`: `Cursor.stream` discards an error that follows the last row |

Without the transfer of row locks, 20 s of handoffs gave 4 violations. Resending half-run requests whole gave 49. Keeping the
sessions that closed in transit gave none, since disconnects are rare: that is left to the scripted test and the simulator.

The audit then found corrupt indexes in 3 of 11 databases within 60 s, without any fault. SQLite changes a page, frees it and
never writes it, so its retained buffer still counted as a copy of the stored version.
