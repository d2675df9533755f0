# A handler caught an error of a row that its cursor never fetched

**Found by** a developer (a model), while fixing [`RETURN QUERY`](return-query-drops-rows.md).

**Symptom.** A routine fetched the first row of a query that fails at its third. PostgreSQL returns that row. In Tenure the handler ran, and the result was its own.

**Cause.** `OPEN` and a `FOR` loop read all rows at once.

**Fix.** They keep the rows before the error, and raise it at the fetch that reaches it. A `FOR` loop in a function follows PostgreSQL's batches of 10 and 50 rows.
A query with a volatile call still fails at once, because its writes must be undone.

**Cost.** None.

**Test.** The last case of `tests/postgres/cases/routine_state.sql`.
