# A rollback takes back generated ids and setval (open)

- **Found by:** a review of the manual against PostgreSQL (a model).
- **Symptom:** After a rollback, the next insert gets an id that a client has already seen, and `setval` has had no
  effect.
- **Cause:** A sequence's value is a row of `sqlite_sequence`, which is part of the transaction.
- **Not fixed:** Two designs were considered, and neither was implemented. Keeping reservations in memory misses
  exclusive transactions and tables into which a trigger inserts, and ends with every idle stop. Storing them makes a
  rollback a commit, which a disconnect, an abort and a freeze cannot wait for.
- **Test:** `known_issue_returned_id_is_not_reissued_after_a_rollback` and `known_issue_setval_outlasts_a_rollback` in
  `crates/engine/tests/engine`.
