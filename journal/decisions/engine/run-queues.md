# Long statements wait in run queues

**Problem.** A database's long statements shared its thread by time slice. Under overload each took as long as all of them together, so all reached
their clients' timeouts, and the retries kept it so. At five times the capacity, 2% of it was left. Each also held a connection, with its own copy of the schema.

**Decision.** A statement that is expected to run for 0.25 ms to 1 s takes a ticket before it starts, and waits without a connection or a snapshot.

| Rule | Reason |
| --- | --- |
| One queue for each factor of four in run time, and one running statement in each. Queries on workers get two for each worker | A statement waits for no much longer one, and short ones never wait |
| The newest waiter goes first once waiters time out, except before one that has outlasted twice that timeout | The oldest would time out while it runs. The exception serves a client without a timeout |
| A ticket ends at the statement's first wait, and expires after eight times its queue's longest run time, or 250 ms after twice its own estimate | A wrong estimate or a lock must not stop the queue. With only the first bound, a tester's statement of 0.5 s waited 8 s behind one with a larger parameter |
| A transaction that others wait for takes no ticket | The detection of deadlocks does not see the queues |
| An estimate falls at once, and rises by half | A statement whose cost depends on its parameters counts as short |

**Options not taken.**

- *Refusing requests.* It needs a new error, and a limit that suits every client's timeout.
- *One limit for all statements.* A point read would wait behind reports.
- *An estimate in each connection's plan.* That was the first version. A new connection had none, so a burst still opened 41 connections.

**Limits.** The first executions of a text have no estimate, so statements with inlined literals are not queued. Neither are those of over 1 s.

[Measurements](../../measurements/writer-under-load.md).
