# Migrating every database's schema

The catalog keeps only verifiers, so an operator has no password with which to run a file on all databases.

| Question | Rejected | Chosen |
| --- | --- | --- |
| Who runs the SQL | The controller: a job would have to survive a change of leader | The command, as an ordinary client |
| Its credentials | A temporary login for each database: two catalog commands, two store writes and two key derivations each, and logins that remain after a crash | One expiring login for all, derived from the cluster's secret |
| Where progress is kept | A local file, which cannot tell whether a commit with `08007` happened | A row in each database, in the migration's own transaction |

A table and an index were added to 40,000 empty, stopped databases in 103 s, in one run on a 32-core machine that was also compiling. A database with 3,000 writes/s had a p99 of
19 and 25 ms meanwhile, against 13 ms before and 9 ms after. That is at or just above the target of twice its quiet figure.
