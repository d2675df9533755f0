# A `BEFORE INSERT` trigger made a table skip every second id

**Found by** an independent tester of the engine (a model).

**Cause.** SQLite evaluates a single row of `VALUES` once for the trigger and once for the table, and each evaluation reserved an id.

**Fix.** For a table with triggers the reserving statement uses `SELECT`, which is evaluated once. If such a trigger reads the
new id, ids are not reserved at all, so that it always sees SQLite's -1. Both apply from cluster version 4 on.

**Cost.** In that last case, `INSERT ... RETURNING` loses its concurrency, as it does for a table into which a trigger inserts.

**Test.** `a_before_trigger_neither_skips_nor_sees_a_reserved_id` in the suite `engine`.
