# A statement that found no row passed `LOCK TABLE`

Found by an independent tester of transactions (a model).

**Symptom.** An `UPDATE`, a `DELETE` or a locking clause did not wait for a holder that had inserted its row, and so had no effect. `LOCK TABLE` did not wait for such a statement either.

**Cause.** A table was locked only as the parent of a row's lock.

**Fix.** Opening a write cursor locks its table, which covers routines, key actions and batches. A statement restarts if a holder has committed since its snapshot.
A locking clause locks its tables when its statement is admitted.

**Tests.** `table_locks::statement_waits_for_a_table_lock_before_it_searches_rows` and `statement_that_finds_no_row_keeps_its_table_locked`. One case of
`routine_snapshots::statement_after_a_write_sees_the_previous_holder_of_its_lock` had relied on `LOCK TABLE` passing a running `UPDATE`, and now expects it to wait.

**Cost.** A few hash lookups for each written table, not measured. A schema change now also waits for a transaction whose write found no row.
