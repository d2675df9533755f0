# A rollback undid a setval that lowered a sequence

Superseded by [sequences as counters](../../decisions/transactions/sequences.md).

- **Found by:** the developer of [the id floors](rollback-reissues-id.md) (a model).
- **Symptom:** After `setval(100); BEGIN; setval(5); ROLLBACK`, the next id was 101. PostgreSQL gives 6.
- **Cause:** New ids are above both the floor and the row of `sqlite_sequence`, and the rollback restored that row.
- **Fix:** Such a `setval` marks its floor as an assignment. After the rollback, the next step outside a transaction, of any session, first commits the
  floor to the row. So does a stop. `ROLLBACK TO` writes it within the transaction, and records the old and the new value for a replay.
- **Wrong guess:** A replay repeated `setval` only while a schema change was in effect. After a `ROLLBACK TO` had undone that change, an earlier
  `setval` therefore replaced a later one, which the random test found at seed 109. It now repeats all that follow the first schema change.
- **Cost:** One more commit after such a rollback, which a read can append, and no batches until then. Other databases check an empty map for each step and id.
- **Open, and no code was attempted:** An id that another transaction generates before that commit is above the old value, and cancels the assignment, which would
  otherwise free that id. The commit waits for no lock, since it precedes reads too, and so is postponed while another transaction is writing.
- **Test:** `rollback_keeps_a_setval_that_lowers_a_sequence` and `random_rollbacks_undo_only_the_restart_of_a_sequence`, which passed 1,500 seeds, in
  `crates/engine/tests/engine/id_floors.rs`. The open part has `known_issue_concurrent_insert_follows_a_setval_that_lowers_a_sequence`.
  Random scripts of 250 steps also ran on a cluster and on PostgreSQL 15, with savepoints, schema changes, temp tables and handoffs. Without overlapping transactions, 19 of 20
  differed before this fix and that for temp tables, and none of 50 after. With them ids still differ, and none of 50 scripts repeated an id without a `setval` in between.
