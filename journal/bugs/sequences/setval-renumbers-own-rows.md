# setval renumbered its own transaction's rows

Superseded by [sequences as counters](../../decisions/transactions/sequences.md).

Found by independent testers of clients and of the core (models). No release had the first.

| Symptom | Cause | Fix |
| --- | --- | --- |
| A seed script inserted rows 1 and 2, called `setval`, and committed them as 3 and 4 | An attempt that was then undone had already set the floor, which passed for another session's | Only a kept step sets it, and `setval` first reserves its transaction's earlier ids |
| A replayed `TRUNCATE` dropped the floors of all tables | It counted as a schema change only under the write lock, and then stored the floors that it had recorded: none | A statement that can run on private pages never counts as one |
| After an `UPDATE` of an id, `ROLLBACK TO` freed a returned id, or the next insert replayed its transaction 256 times | Any unreserved rowid of a table made all its ids count as hidden | Only the ids that the same step has generated do |
| A loop of inserts into an audited table replayed its transaction after each rollback of another session | That rollback raised the audit table's floor to ids that nobody had seen, and any floor forced a replay | A rollback does so only if no other transaction is writing, and a statement checks only the floors of the ids that it shows |

**Cost.** A `setval` or a query of `sqlite_sequence` after inserts without `RETURNING` replays its transaction once. Beside other writers,
`last_insert_rowid()` after a rollback can return an id that is generated again (`known_issue_last_insert_rowid_after_a_rollback_is_not_reissued`).

**Test.** `CASES` and `random_statements_of_one_session_store_the_ids_of_a_counter` in `crates/engine/tests/engine/id_floors.rs`. The older random
test checked only that ids are distinct.
