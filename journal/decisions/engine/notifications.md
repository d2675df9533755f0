# Notifications are a queue in the writer's memory, which sessions read by position

**Problem.** Job queues need `LISTEN` and `NOTIFY`. A notification must follow a durable commit, in commit order, and survive a handoff exactly once.

| Option | Result |
| --- | --- |
| Rows of an internal table | Savepoints, handoffs and failovers would need no code. But a row's key is chosen before its commit, so keys are not in commit order, and branches and exports would keep payloads |
| A part of the log record | It changes a stored format for data that no page server needs, and a new writer would have to read the log back to each listener's position |
| The writer pushes each one to the gateways | After a handoff or a lost connection, neither side knows what arrived. A slow client's backlog is in the gateway |
| A queue that moves in the freeze, and one outstanding read for each listener | Chosen. A repeated read is harmless, its position acknowledges the earlier ones, and a gateway holds one batch of 64 KiB |

Only the last was built. A failover loses the queue, so the next read finds no listener and the session is closed.

A commit that only notifies or listens appends an empty record. Without it, the old writer could resume after its successor's death with a queue that lacks
what the successor acknowledged, and no listener would notice.

PostgreSQL fails the sender when its queue is full. Tenure closes the listener instead, so that one idle transaction cannot stop a database's writes.
