# A held cursor failed, and its writes committed

**Found by** an independent tester of clients (a model).

**Symptom.** `DECLARE ... WITH HOLD` over a writing function got `54000`, and all of its writes had committed.

**Cause.** The query ran as an autocommit statement, and the gateway noticed the size of its rows only afterwards.

**Fix.** A query that may call a routine runs in a transaction, which the gateway commits once it holds all rows.

**Test.** `held_cursor_commits_its_writes_only_if_its_rows_fit`.

**Cost.** A second round trip. A conflict of such a query can now give `40001` instead of a restart.
