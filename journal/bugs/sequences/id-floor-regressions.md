# Floors outlived a rolled-back migration, and setval freed ids

Superseded by [sequences as counters](../../decisions/transactions/sequences.md).

Found by an independent tester of [the fix for rolled-back ids](rollback-reissues-id.md) (a model). No release had the first four.

| Symptom | Cause | Fix |
| --- | --- | --- |
| After a rolled-back swap of two tables or `RESTART`, every insert got `22003` | Floors have only a table's name | A schema change compares `sqlite_sequence` before and after, and its rollback drops the floors of the names that differ |
| A rolled-back explicit id near the maximum, with a generated one after it, exhausted the sequence | The generated id became the floor | Ids after an explicit jump of over 10,000 raise no floor |
| Committing `setval` freed ids that others had committed and deleted | Its replay wrote the older value again | A replay keeps the stored value if that has risen since the first execution |
| The same for rolled-back ids, if the transaction became exclusive | That replay assigned the floor again | Only the steps after a schema change do |
| An id that was read from a trigger's copy was repeated | No step knew that it was shown | A rollback raises the floors to all of its transaction's ids |
| A running insert committed an id that another session showed meanwhile | The lock on inserts was already held at the retry, which then skipped the wait for the write lock | The retry waits (`running_insert_commits_no_id_that_another_session_shows_meanwhile`) |

**Cost.** A schema change in a transaction reads `sqlite_sequence` twice, and `setval` once.

**Later fixes.** The rollback of a rename dropped the new name's floor, and now gives it to the old name. So does that of a wider id type, which an independent
tester of the core (a model) found, if the old type holds the floor. A trigger's copy was still freed by `ROLLBACK TO`,
or by a rollback right after a handoff, so a query of a row that the insert's trigger wrote now counts as showing the ids. That reserves them, as
a query of the inserted row does. Raising the floors at `ROLLBACK TO` would have renumbered the ids before the savepoint.
Extending that to tables which reserve no ids failed: it locked their inserts, and a tester (a model) measured 190 commits instead of 2,700 with two
audit tables. That part is undone (`trigger_with_two_inserts_delays_no_other_insert`), which leaves `known_issue_id_in_a_nested_triggers_copy_is_not_reissued`.

**Test.** `CASES`, `open_setval_frees_no_id_that_another_session_gets_meanwhile` and
`id_in_a_triggers_copy_is_not_reissued` in `crates/engine/tests/engine/id_floors.rs`.
