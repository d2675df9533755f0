# A locking cursor omitted a row that a rollback had restored

**Found by** a developer (a model), by reading.

**Symptom.** A transaction deleted a row under a savepoint, fetched the first row of a cursor with `FOR UPDATE` in a subquery, and rolled back. The later fetches lacked the restored row.

**Cause.** Under `READ COMMITTED` such a cursor produces all rows at its first fetch, and had omitted that one.

**Fix.** The portal records that savepoint, and a fetch after its rollback gets `0A000`.

**Test.** `fetch_fails_if_a_rollback_has_restored_a_row_that_it_omitted_early`.

**Cost.** That error, also if `SKIP LOCKED` was the reason for the omission.
