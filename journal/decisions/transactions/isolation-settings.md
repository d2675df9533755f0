# Where a transaction's isolation level is chosen

**Problem.** The level comes from the transaction, else its session, else its database, else the cluster. The gateway knows the first two and
answers `SHOW`. Only the writer is told of a changed database setting.

| Option | Result |
| --- | --- |
| The gateway reads the database's level at login, as PostgreSQL reads `ALTER DATABASE ... SET` | `SHOW` needs no round trip. But pooled sessions live for days, so an operator who raises the level would not get it. Rejected |
| **Each request carries what the session asked for, and the writer adds the database's level** | A change applies to the next transaction of every session. `SHOW` sends an empty request unless the session has named the level |

A request has one level, not one for each `Begin` step, because autocommit statements and `current_setting` need it too. So a transaction that names
another level than its session's shares no request with another transaction. That costs a round trip only in a pipeline of several transactions.

A level that is named after the first query now gets `25001`, as in PostgreSQL. Accepting it would silently give another level.

**At cluster version 4** the request has no such field. Every transaction is serializable, `SHOW` says so, and the admin API refuses a level. What a
session has set on an upgraded gateway takes effect when the version is raised. A directive in the SQL text could have carried the level, but a
failover to a node of the last release would then change it silently.
