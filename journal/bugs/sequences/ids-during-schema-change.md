# A function that a schema change called got stale and repeated ids

**Found by** the developer, with generated schema changes that were compared with PostgreSQL.

**Symptom.** In `CREATE TABLE AS`, `USING`, a new column's default or a `TRUNCATE` trigger, `currval` after an `INSERT` returned an earlier statement's id. `nextval` and the next
`INSERT` got the same id, and ids followed a reserved one. After `RESTART IDENTITY`, a trigger's `nextval` continued the former count, whose restart then repeated ids.

**Cause.** During a schema change SQLite generates rowids from `sqlite_sequence`, and the engine derives the changes at its end. That also applied to the statements of routines, whose `nextval` used the counters.

**Fix.** A routine always uses the counters. A `TRUNCATE` records its restarts before each trigger.

**Wrong guess.** A temp table still stored each id in `sqlite_sequence`, so the end of the schema change took an explicit one for a restart. It now stores none meanwhile.

**Rejected.** Giving SQLite's path the rules of a serial key, which leaves two sources for one sequence. Exempting the tables that the script does not name, which misses a trigger that fills its truncated table.

**Test.** `tests/postgres/cases/compound_changes.sql`.

**Cost.** Each `TRUNCATE` trigger reads the definitions with sequences once more.
