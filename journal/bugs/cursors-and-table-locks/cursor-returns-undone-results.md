# A cursor returned the results of calls that were undone

Found by an independent tester who followed up leads (a model).

**Symptom.** A cursor over a function that claims jobs returned jobs 2 to 5 after `ROLLBACK TO`, and none of them was claimed.

**Cause.** A query with a writing function runs to its end at the first fetch. The rollback undid all its writes, and kept its rows.

**Fix.** The portal records the savepoint that its writes follow (`RowOrigin`). After a rollback of them, a fetch gets `0A000`.

**Test.** `buffered_cursors::fetch_fails_only_if_a_rollback_has_undone_the_writes_of_its_functions`.

**Cost.** Such a cursor postpones a handoff while its savepoint lasts.

[A later fix](calls-for-unfetched-rows.md) makes the calls of a select list at each fetch, so that most cursors need no such error.
