# A statement overwrote the change of its trigger

**Symptom.** A `BEFORE` trigger or a function changed a row that its statement then updated or deleted, so that change was lost.
PostgreSQL fails with `27000`. A function in the rows of an upsert also missed the statement's earlier rows.

**Cause.** SQLite has no row versions, and writes whatever is at the key. The translator found an upsert's duplicate keys by computing
all rows first.

**Fix.** Patch 410 tracks the keys that other statements change while such a statement runs, through the preupdate hook. An exception
block undoes its entries. An upsert also tracks its own rows, and fails with `21000` when it meets one. Comparing the row's values
would miss an update that changes none, and the write buffer covers neither temp tables nor page writes.

The comparison also showed that `pg_trigger_depth()` must count the action of a foreign key, and found a crash: patch 400 read the
key of an `INSERT ... SELECT` with a volatile call and a `BEFORE` trigger from the absent list of `VALUES`.

**Test.** `tests/postgres/cases/changed_rows.sql`.
