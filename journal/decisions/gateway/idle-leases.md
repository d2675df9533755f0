# Idle sessions release their leases

One idle connection of a pool kept its database awake for ever, because every session held a lease.

## Options

| Question | Option | Result |
| --- | --- | --- |
| Who decides | The writer revokes idle leases | Rejected. A revocation crosses requests in flight, and the writer does not know of a `BEGIN` that the gateway has deferred |
| | A timer in each session's task | Rejected. It costs a timer reset for each statement, and the simulator does not run that code |
| | The router | Chosen. A request pays one store of the time |
| How a lease returns | The next `Execute` takes it, as after a gateway's replacement | Rejected. It bypasses `max_sessions`, and a write sent to a writer that has just stopped or died could get `08007` |
| | `Open`, then `Execute` | Chosen. It adds a round trip, and has only the races of a login |
| What `max_sessions` counts | Connections | Rejected. No node knows the connections of a stopped database |
| | Leases | Chosen. A statement that finds none free gets `53300`, and its connection stays |

A released session keeps its database's id, never its name. It also keeps the last route, so it reaches a running writer without a controller.
`currval` does not keep the lease, since any insert into a table with a serial column sets it.

## Wrong guesses

- `BEGIN` was expected to wake the database. The gateway answers it alone, so a stop succeeded under an open block. It now acquires the lease first.
- The writer was expected to need no change. It ignored an `Open` from a gateway's new process while it had the old process's lease, and its
  verification could end a lease that was acquired again after the controller's list. Both were found by reading, and have scripted tests.

## Measurements

One run each, of a debug build with optimization on a busy machine. Each connection is plaintext and has run `SELECT 1`. Memory is the growth of the gateway's `RssAnon`.

| Databases | Connections each | KiB for each connection | Statement that wakes, p50 and p99 |
| --- | --- | --- | --- |
| 1 | 18,000 | 4.6 | |
| 900 | 20 | 5.5 | 6.7 and 16 ms |
| 4,000 | 1 | 14.9 | 12 and 21 ms |

The idle gateway used about 1% of a core in each case. On a running database, a statement that acquires its lease took 0.41 ms at p50, against 0.20 ms.
The machine allowed 20,000 descriptors for each process, so 100,000 connections were not run. By extrapolation they take 0.45 to 1.4 GiB.

12,000 seeds of the simulator, a quarter of them with this timeout, made 102,259 releases without a violation.
