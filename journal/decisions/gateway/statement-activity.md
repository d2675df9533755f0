# Where sessions' activity and statement totals are kept

Knex cancels a timed-out query with `pg_cancel_backend`, which did not exist, so the write committed later. An operator could not see which statement used a database's time.

| Option | Why, or why not |
| --- | --- |
| On the writer | It has each statement's CPU time. But its one thread limits a database's rate, the totals would be one more part of a handoff, a failover would lose them, and a successor knows no idle session's last statement |
| On the gateways (chosen) | They own the sessions and outlive writers. A request costs one copy and one lookup of its text, and lexing only if it has literals. The time includes waits |

The options were compared by reading, not by measurement. `pg_stat_activity` makes the writer ask every gateway. A cancel names the messages that its session
was processing when it was found, so one that arrives late cancels no later statement.
