# A `BEFORE` trigger decided on a row that was not locked

**Found by** an independent tester of transactions (a model).

**Symptom.** Beside another transaction's write, a trigger saw the old version of its row. If it skipped the row or raised an error, an update was dropped or refused, or the trigger's own writes ran twice.

**Cause.** A row was locked only when it was written, after its triggers.

**Fix.** An `UPDATE` or `DELETE` with a `BEFORE` row trigger of either syntax locks the row first, also in a cascade, an upsert or a `REPLACE`. The strength is PostgreSQL's: `FOR UPDATE` for a delete or an assigned unique key, and else `FOR NO KEY UPDATE`.
A statement that writes pages waits for the same locks. It did not for the `WHERE` of an upsert either.

**Cost.** One more lock request for each such row. A skipped row now blocks other writers, as in PostgreSQL.

**Tests.** `trigger_locks` in the suite `engine`.
