# Advisory locks

## Problem

Migration tools take an advisory lock before anything else. Such a lock is a side effect outside the transaction,
while the engine may run any statement of a transaction again: to validate it, to rebuild it after a handoff, or after a
freeze has undone it.

## Where the call runs

Only the last option was built. The others were rejected by reasoning, so they have no numbers.

| Option | Why not |
| --- | --- |
| A SQLite function, with its result as a recorded input of the replay | A wait would hold a connection, and an undone statement would need the locks of its earlier rows undone. SQLite may also evaluate a condition for other rows than PostgreSQL |
| A table in the gateway | Sessions of one database use several gateways, and deadlocks with row locks would not be found |
| Rows in the database | A session-level lock outlasts a rollback, and read-only transactions take locks too |
| **A statement that the engine performs** | Chosen. SQLite computes only the key, and the transaction does not log the step |

The cost is that a call must be a whole `SELECT`. Job queues that lock in a `WHERE` clause are refused.

## Decisions

- **The waits are in the row locks' table,** so timeouts, queue order across a handoff and deadlock detection needed no
  new code. The write lock is not in that graph. So its holder gets `40P01` instead of waiting, which would also stop all
  writes for as long as a client keeps its lock.
- **Each change gives the session's locks a new id,** which every request carries. A writer with another id answers
  `57P02`, as for temp objects.
- **That id was not enough.** It stops a lost holder at its next statement, but the new writer would grant the lock while
  the holder's gateway had not yet heard of the failover. Lock calls now wait for the census of sessions that a handoff
  already used. A gateway that is cut off delays them until it is revoked, and its client learns of the loss only then or at
  its next statement.
