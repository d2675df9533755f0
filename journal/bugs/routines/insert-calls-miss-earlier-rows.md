# A function in an INSERT did not see the statement's earlier rows

**Found by** an independent tester of writes (a model).

**Symptom.** A function returned the largest number plus one. Beside a subquery on the target, or in a `UNION ALL` or `LATERAL` subquery that read it, every row got the same number.

**Cause.** If its source reads the target, SQLite computes all rows before the first insert. That was the only way to hide the new rows from the source in page writes.

**Fix.** A statement with a volatile call now has a snapshot in every mode, so it stores each row before it computes the next. A source that reads a full-text
or R*Tree table has none, and keeps the old order.

**Cost.** Such an insert keeps the old versions of the pages that it changes in a temp table or an exclusive transaction.

**Test.** `tests/postgres/cases/interleaved_inserts.sql`.
