# Stock drivers

## Problem

The gateway and the SQL front end had been tested against a scripted writer, plain SQLite and recorded
messages. No driver but psql, pgbench and tokio-postgres had talked to a cluster.

## How the suites work

Each suite is written in its driver's language and operates the cluster with the `tenure` command, as a
user would. `cargo test` starts one cluster for each suite, and each test creates its own database. A
background task that moves the writer without pause was considered and dropped: it collides with the tests
that stop a database or expect a postponement. Tests move the writer at chosen points, and each pool runs
under load through five or more handoffs.

The `sqlx` facade cannot be a dependency. Its optional SQLite driver enters the lock file and links another
`libsqlite3-sys`, so the tests use `sqlx-core` and `sqlx-postgres`.

## What they found

Handoffs and wakes caused no failure, and no session state leaked. The first Python run passed 24 of 30
tests. The wrong answers came mostly from another method: about 200 statements sent to both PostgreSQL 15
and Tenure, with the differences read one by one.

| Symptom | Resolution |
| --- | --- |
| psycopg could not read binary `COPY TO`, whose header was a message of its own | The header shares the first tuple's message |
| `SELECT $1` returned the string `"7"` as a number | A parameter that is only returned is text |
| `j ->> 'zip' = $1` missed the string `"12345"`; `j ->> 'on' = 'true'` never matched | Both forms match: see below |
| `'n' \|\| a + 1` gave 1, `j - 'key'` gave 0, `j \|\| '{}'` gave invalid JSON, `format('%L')` cut its result short | Refused with a hint |
| `now()` in a `date` column kept its time, and equalled no date | Converted as a default, and refused in an assignment |
| pgJDBC could not read or bind `jsonb` as an object, or list tables | Its catalog queries are answered |
| asyncpg's `copy_from_query` with arguments failed | `quote_literal`, and a quoted `pg_catalog` |
| psycopg's named cursors, asyncpg's `forward` and psql's `FETCH_COUNT` need `DECLARE`, `FETCH` and `MOVE` | A cursor is a named portal |
| postgres.js did not prepare again after DDL, because the error followed `BindComplete` | The error replaces it |
| `lock_timeout` was refused, and `SET TIME ZONE` ignored silently | Implemented; a warning |
| `pragma_data_version` returned a shared connection's counter | Refused |
| A resize under `migrate` showed as `postponed` on a busy machine, because some statement was older than the 10 ms drain timeout | Only a transaction older than the longest drain, 5 s, is reported. A threshold of 0.5 s came first, and two busy cores exceeded it |

The first fix for `SELECT $1` typed every returned parameter as text, which broke
`SELECT v, $1 FROM t WHERE v = $1` on a column without a type. It now applies to a parameter with one use.

For `->>` there were three options. Typing the parameter as text finds the string but loses the number 7.
Casting it to text gives the comparison text affinity and finds both, but under SQLite's affinity rules that
excludes an index on the expression (not measured). `IN ($1, its other form)` finds both, and a test shows that it
uses the index. Its cost is that `'true'` also matches the JSON number 1.

A cursor's query starts at its first fetch, not at `DECLARE`. Starting it earlier would fix the result format
before the `FETCH` that chooses it. So a cursor sees its transaction's writes between the two.

## A handoff that stays postponed

The goals are a p99 within 10% of normal while overlapping pins and an open read-only transaction postpone a
handoff, and completion within 100 ms of the last blocker's end. `tenure-bench postponed` ran a release build at
3,000 writes/s on 300 sessions, on 32 AMD EPYC cores with **a load average of 120 to 210** from other work.

| Window | p99 postponed, ms | p99 just before, ms | Completion, ms |
| --- | --- | --- | --- |
| 120 s | 48, 43 | 27, 33 | 158, 19 |
| 10 s | 17, 25, 17, 54, 98, 17, 54, 15 | 20, 34, 49, 108, 88, 32, 45, 19 | 7, 11, 8, 139, 13, 13, 24, 11 |
| 15 s | 21, 22, 12 | 20, 9, 17 | 17, 8, 8 |

No request failed, the histories were valid, and the reader's snapshot never changed.

**The 10% goal is not shown.** Both two-minute rounds missed it. The ratio over all 13 rounds ranges from 0.35
to 2.4, with a median of 0.83, so the machine's noise is far larger than the effect. CPU time is less sensitive:
in the 15 s rounds the writer's node took 85 µs for each commit while postponed and 91 µs otherwise, and the other
compute nodes, the candidate among them, 12 µs instead of 4. The run must be repeated on a quiet machine.

Completion had a median of 12.5 ms and met the goal in 11 of 13 rounds. The cause of the two misses is unknown;
requests in the windows before them waited up to 70 and 170 ms without any handoff.

On an idle machine the goals hold: see `docs/performance.md`. The ratios of the two-minute rounds were 0.85 and 1.09.

## Migrations, reflection and prefix searches

About 200 more statements, of the kind that ORMs and migration tools send, went to both PostgreSQL and Tenure.

| Silently different | Resolution |
| --- | --- |
| `COPY ... CSV HEADER` of a file whose lines end with CR loaded no row | Refused |
| `LIKE 'a\_%'`, `random() < 0.1`, `j ->> 'n' > '10'`, `substring(s, 'pattern')`, `format('%1$s')` | Refused with a hint. A backslash in a parameter still has SQLite's meaning |
| `j ->> 'n' IN ('7')` matched no JSON number | Both forms match |
| `sum` of `numeric` 0.1 and 0.2 is 0.30000000000000004 | Documented. Showing 15 digits was tried: it broke the round trip of a value, and showed 0.3 for a value that does not equal 0.3 |

**`ADD FOREIGN KEY`** could copy the table, which takes time and log in proportion to its size and must rebuild its
indexes and triggers. It edits the stored definition instead, between adding and dropping a placeholder `CHECK`.
`PRAGMA writable_schema = RESET` would reload the schema too, but it clears the flag by which a rollback knows to
reload it again. Defaults cannot be changed this way: rows older than an `ADD COLUMN` read theirs from the
definition. With foreign keys, pgbench's `DROP TABLE` list was in the wrong order, so lists are now sorted.

**A prefix search** gains a range on the column. The first version added `OR column >= x''` to keep finding blobs,
but SQLite does not optimize an `OR` that contains `COLLATE`. A `BINARY` range from the upper-case to the
lower-case prefix would let `LIKE` use an ordinary index, but would cover about half of it.

## Run time

On two cores of the same machine, the driver suites took 25 to 42 s, the scenarios 44 to 49 s, and the
differential test 9 s for each seed. Seeds 0 to 12 showed no difference from SQLite.
