# A key range did not exclude locks on its rows

- **Found by:** an independent tester of the engine (a model).
- **Symptom:** `FOR UPDATE`, `NOWAIT` and `SKIP LOCKED` returned the rows of an open `UPDATE ... RETURNING` of 65 rows,
  of a `DELETE` without `WHERE`, and of a locking clause on a view or in a dependent subquery.
- **Cause:** Those statements locked only a key range, and two locks conflicted only if their targets were equal.
- **Fix:** A write locks up to 10,000 rows. A range that stands in for its rows conflicts with each row lock, and each
  other such range, that may overlap it. A clause that joins a view or a `WITHOUT ROWID` table to an ordinary one now
  locks both.
- **Not chosen:** If every range conflicted with row locks, `WHERE state = 'new' LIMIT 1 FOR UPDATE` would hide a whole
  queue from `SKIP LOCKED`.
- **Cost:** A row lock has no column values, so only comparisons of the rowid narrow such a range. Others wait for, or
  skip, more rows than in PostgreSQL. A handoff before cluster version 4 turns the range into an ordinary one.
- **Test:** The first four tests and `random_clauses_never_return_a_locked_row_through_handoffs` in
  `crates/engine/tests/engine/lock_coverage.rs`.
