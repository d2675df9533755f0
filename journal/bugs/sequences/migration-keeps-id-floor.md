# A rolled-back move to bigint exhausted the old sequence

Superseded by [sequences as counters](../../decisions/transactions/sequences.md).

Found by an independent tester of [the fixes for id floors](id-floor-regressions.md) (a model). No release had it. A transaction replaced or widened a table,
called `setval` with 3,000,000,000 and rolled back. Every later insert got `22003`.

| Cause | Fix |
| --- | --- |
| Only a new or changed row of `sqlite_sequence` counted as a new sequence. A new table has no row, and a widened one keeps its value | A removed row counts too, and so does a table that is created, dropped or given another id type |
| A schema change, or `ROLLBACK TO` after one, cleared the record of an explicit id's jump | That record lasts until the transaction ends |
| An `UPDATE` of an id recorded no jump | A statement that raises an id compares it with the sequence afterwards |

**Cost.** A schema change in a transaction reads the text of all tables twice, and an `UPDATE` that raises an id reads `sqlite_sequence`. Neither was measured.

**Test.** `rolled_back_migration_leaves_no_floor_on_the_old_table` in `crates/engine/tests/engine/id_floors.rs`.
