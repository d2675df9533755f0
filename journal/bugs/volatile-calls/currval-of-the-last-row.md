# A trigger read the last row's `currval` in every row

**Found by** an independent tester of SQL (a model).

**Symptom.** With `VALUES (DEFAULT, ...), (DEFAULT, ...)`, `SELECT nextval(...)` or an upsert of several rows, a `BEFORE` trigger, a default or `RETURNING` got the last row's id from `currval`.

**Cause.** With a trigger or `RETURNING`, SQLite computes all rows before the first write, unless they call a volatile routine. An upsert does so to search them for duplicates.

**Fix.** Rows that call `nextval` are written one by one too, if their query cannot see those writes. With a `BEFORE` trigger it has a snapshot, and the engine finds an upsert's duplicates.

**Cost.** None.

**Open in 92af5969.** Without a `BEFORE` trigger, the rows are computed first in an upsert, and in a query that reads what the statement writes or calls a `STABLE` function: `default_of_an_upsert_reads_the_id_of_its_own_row`.
Such a statement has no snapshot, or no record of its own rows. In several rows of `VALUES`, SQLite generates a `serial` primary key after the row's other values: `call_in_several_rows_follows_the_default_of_a_serial_key`.
No fix of these two was tried.

**Test.** `tests/postgres/cases/interleaved_inserts.sql`.

**Closed after 92af5969.** The statement reports each deferred id and its buffered rows to `sequences/read_order.rs`, which refuses only a read of the affected sequence, at any depth.
The comparison with PostgreSQL showed a third form: `DEFAULT` for the key, and an omitted column whose default reads it.
A rule on the order of the calls alone was rejected, since it cannot tell buffered rows from one row with two calls. Tests: the last three cases of `tests/postgres/cases/interleaved_inserts.sql`.
