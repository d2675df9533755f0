# A cursor returned the results of calls that were undone

Found by an independent tester who followed up leads (a model).

**Symptom.** A cursor over a function that claims jobs returned jobs 2 to 5 after `ROLLBACK TO`, and none of them was claimed.

**Cause.** A query with a writing function runs to its end at the first fetch. The rollback undid all its writes, and kept its rows.

**Fix.** The portal records the savepoint that its writes follow (`RowOrigin`). After a rollback of them, a fetch gets `0A000`.

**Test.** `buffered_cursors::fetch_fails_only_if_a_rollback_has_undone_the_writes_of_its_functions`.

**Cost.** Such a cursor postpones a handoff while its savepoint lasts.

**Still open.** The function also runs for rows that are never fetched (`known_issue_cursor_calls_a_function_only_for_fetched_rows`). Running it at each fetch
needs a write that can pause between two steps, and restart without repeating its earlier rows.
