# Statistics, and plans for parameter values

## Problem

Only `ANALYZE` collected statistics, nothing refreshed them, and plans ignored parameters. Of 94 application queries
on 4.4 million rows, 31 were at least 10 times slower than on PostgreSQL 18, with a geometric mean of 7.0.

## Where statistics are kept

- **In `sqlite_stat1` and `sqlite_stat4`, by a background `ANALYZE`** (not built). It needs the write lock and a record,
  changes the schema's version for every plan, scans whole indexes, and has nothing on columns without an index.
- **In the writer's memory.** Chosen. A sample needs no lock, and outdates only the plans of its table. The price is that
  a plan no longer follows from the pages, which workers and repeated cursors relied on. So the planner asks the engine for
  each estimate, and the answers travel with the plan.

A handoff sends the statistics, and the writer's hints store 128 KiB of them. Hints are stored only with a layer, so a
sample that a database takes without writing is taken again after its next wake.

## Sampling

Random rows need one fetch each from a cold database. The keys of interior pages already divide a tree into equal parts,
so the sample reads a few pages of each level, and prefers cached ones.

## Parameters

- **A plan for each execution**, as PostgreSQL's first five are (not built). It would make a lookup by key pay for compiling.
- **Variants.** Chosen. The generic plan records which of its questions depend on a parameter. An execution answers only
  those, and reuses a variant with answers within a factor of 5. A lookup by a unique key has no such question.
- **SQLite's own use of bound values** (rejected). It compiles again whenever such a parameter is bound, also to the same value.

An *assumption*, such as `$1 IS NULL`, is an answer that must match exactly, since the plan is wrong for other values.
Only booleans, integers and text have them: the decoding of other types can depend on the session.

## EXPLAIN and the counters

SQLite's `sqlite3_stmt_scanstatus` would add counters to every statement. Probes that exist only in an explained program
cost the others nothing. `pg_stat_statements` is always on, at two readings of the clock and two uncontended locks for each
statement, and one more for each of its cursors.

## ALTER TABLE in a large schema

Profile of `ADD`, `RENAME` and `DROP COLUMN` among 1,000 tables:

| Part | Share | Now |
| --- | --- | --- |
| Parsing each definition to test or rewrite it | 17% | Only those that contain the table's name |
| A new connection, since the statement had opened the temp database | 9% | Removed |
| Discarding and loading the whole schema | 18% | Unchanged |
| About 25 scans of `sqlite_schema` | Most of the rest | Unchanged |

A time that does not depend on the number of tables needs a schema that is reloaded in parts, on every connection, and an
index on `sqlite_schema`. That was not built: a connection with one outdated definition would corrupt data.

## Results

One run each on a loaded machine, so these are leads. Times are relative to PostgreSQL 18, without `ANALYZE`.

| Build | 94 application queries: geometric mean, and those at 10 times | TPC-H at scale 0.2 |
| --- | --- | --- |
| Before | 7.0, 31 | 2.4 |
| Statistics and variants | 5.3, 22 | |
| Also assumptions, the optimizer's rewrites and `gin` indexes | 1.5, 3 | 0.9 |

Of those three, two use rows with a value of 1 MB, and one deletes from a `gin` index. `ALTER TABLE` among 1,000 tables took
90 ms against 185 before, which is 8 times its time among 10. The target was twice. That run also limited the repair of double-quoted strings to the altered table, which broke the import of SQLite files and was undone; it has not been timed since.

## Open

- The statements of a routine have only generic plans, and a handoff's candidate compiles only those in advance.
- The count of changed rows ends with the writer. Updates that change a distribution slowly, over many short wakes, cause no sample.
- Counters end with a stop or a failover.
