# A failed query aborted the other queries of its connection

**Found by** an independent tester of the core (a model). fdb380dc had it too.

**Symptom.** A cursor, or a query with a large result, got `57014` after its `STABLE` function had caught the error of a table query. Beside a temp table, so did a cursor after any query had failed under a savepoint.

**Cause.** Outside a transaction, SQLite ends a failed query with a rollback, which saves the position of every B-tree cursor. The stored cursor inside a merged one never restored it.

**Fix.** `303-failed-query.patch` omits that rollback while another query is running, since nothing has been written.

**Wrong guess.** The first fix closed the session's cursors after each error of a client's statement. It missed the errors that a handler catches.

**Tests.** `query_outlasts_an_error_that_its_stable_function_catches` and `cursor_on_the_connection_of_its_session_outlasts_a_statement_without_an_effect`.

**Cost.** None.
