# A handler caught an error of a row that its cursor never fetched

**Found by** a developer (a model), while fixing [`RETURN QUERY`](return-query-drops-rows.md).

**Symptom.** A routine fetched the first row of a query that fails at its third. PostgreSQL returns that row. In Tenure the handler ran, and the result was its own.

**Cause.** `OPEN` and a `FOR` loop read all rows at once.

**Fix.** They keep the rows before the error, and raise it at the fetch that reaches it. A `FOR` loop in a function follows PostgreSQL's batches of 10 and 50 rows.
A query whose functions have written still fails at once, because those writes must be undone. At first any volatile call counted as a write; the runner now counts the statements that can write.

**Cost.** None.

**Test.** The last case of `tests/postgres/cases/routine_state.sql`, and `cursor_with_a_volatile_call_fails_only_at_the_failing_row`.
