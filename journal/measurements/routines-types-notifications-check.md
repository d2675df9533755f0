# An independent check of routines, types and notifications

A model that wrote none of these features read parts of their code, and compared a debug build of 4fe66ed8 with PostgreSQL 15.
Each fix was checked on a build of its own branch, not on one build that has them all.

## Counts

| Check | Size | Result |
| --- | --- | --- |
| Rows, errors and notices through libpq, also after a handoff, a wake, a branch, an import and `pg_dump` both ways | About 1,300 statements | The findings below. No node ended, not even in recursion or endless loops |
| Binary formats, notifications and lock waits through asyncpg | 127 cases | The findings below |
| P5: the writer is killed while the acceptors are paused | 27 forms of a call, twice | Each one that committed got `08007` |
| Routines, triggers and `NOTIFY` from 10 sessions, with 4 listeners, at each isolation level and concurrency control | 38,104 requests and 135,996 deliveries in 7 runs, at 170 to 350 requests/s | No lost update, replay or repeated notice. No gap, repeat or reordering for a connected listener |

The runs had 80 handoffs, 24 schema changes, 10 killed writers, 5 killed sources and 6 killed candidates of a handoff, 7 paused writers,
8 paused gateways and 3 gateway replacements. The checker reported a duplicate row and a lost notification that were injected into its record.
Cut links, cancel requests, psycopg's binary formats and 3,000 commits/s were not tested.

## Findings

| Finding | State when the check ended |
| --- | --- |
| `INSERT ... VALUES (NEW.*)` stored the whole row in one text column | Fixed |
| A view on a `SETOF` function returned another column after `DROP COLUMN` | Fixed: the change is refused |
| A read-only transaction, and so `pg_dump`, got `25006` on a table with a serial column outside its key | Fixed |
| A volatile function in a multi-row `INSERT` did not see the earlier rows | Fixed |
| A function in `WHERE` ran for rows that cheaper terms exclude | Fixed |
| An uncorrelated volatile call in `FROM`, `nextval` and `random` included, ran for each outer row | Fixed, except in `(VALUES (f()))` |
| `pg_notify` ran before `ORDER BY` and `LIMIT`, and gave unclear errors in a cursor or a view | Fixed |
| `CREATE INDEX` ignored `search_path` for functions | Fixed |
| Some direct calls were refused as indirect ones | Fixed |
| A subquery in `FROM` or `WITH`, and `DISTINCT ON`, call functions for rows that are then removed | Documented |
| Calls within a row run in another order. No handler catches a lock timeout or a serialization failure | Documented |
| `RENAME VALUE` to a label that needs quotes left the old one in an array default, so the dump did not restore | Fix not checked |
| Domain checks are skipped by a table from `CREATE TABLE AS`, `json_to_record`, `json_populate_record` and a cast to a row type | Open |
| A binary row with a domain column has the base type's OID, which asyncpg rejects | Open |
| A built-in function hides a user's one under `search_path = public, pg_catalog`. `uuid_generate_v4` does so under the default path | Open |
| A scalar subquery's volatile call runs before `ORDER BY` and `LIMIT` | Open |
| The default `'a'::some_enum::text` keeps its label after `RENAME VALUE` | Open |
| `DROP TYPE` succeeds while another session's temp table uses the type, whose rows are then unreadable | Open |
| Misleading errors for a user's type in `PREPARE`, a changed sign of `INCREMENT`, and `(row).*` in `VALUES` or `ROW` | Open |

Most wrong results had one cause: SQLite evaluates an expression at another time, or another number of times, than PostgreSQL.
A function that raises a notice for each call shows that in a comparison, even when the rows are equal.
