# A call beside a set-returning function ran once less for each set

**Found by** a developer (a model), who had documented it as a difference.

**Symptom.** After `SELECT nextval('s'), generate_series(1, 2)`, the next value was 3, and in PostgreSQL 4. A writing function did not run for a row whose set is empty.

**Cause.** PostgreSQL learns of a set's end only by computing the select list once more. It does not if a set-returning call is inside a larger expression, or a sort key needs it.

**Fix.** In those queries the row source adds a row of NULLs after each set. An outer query removes it, and has the `DISTINCT` and the offset.

**Failed attempt.** With the limit on the outer query too, a cursor made all calls at its first fetch, since the number of input rows for a limit is unknown.

**Cost.** The same discarded calls as in PostgreSQL, and so the same gaps in a sequence.

`DISTINCT ON` removes those rows before it chooses its own.

**Open in 92af5969.** Views, recursive terms and queries with a limit lack the call: `volatile_call_follows_the_end_of_a_set_under_a_limit`. An earlier writer could not read such a view.

**Test.** `volatile_call_follows_the_end_of_a_set` and `tests/postgres/call_order.txt`.

**Closed after 92af5969.** If the tokens of the routine's body show that it can write, the query fails when it reaches the end of a set, and a view at its creation or use.
Functions are volatile by default, so refusing each volatile call would have hit many that only compute. Test: the last case of `tests/postgres/cases/volatile_calls.sql`.
