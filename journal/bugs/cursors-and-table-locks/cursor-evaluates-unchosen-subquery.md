# A cursor evaluated a subquery in a branch that it did not take

**Found by** an independent tester of the engine's fixes (a model).

**Symptom.** A cursor for `coalesce(nextval('s'), (SELECT id FROM t))` got `21000`. This was a regression of [making the calls at each fetch](calls-for-unfetched-rows.md).

**Cause.** The query that reads the input of the calls evaluates all subqueries of their expressions.

**Fix.** A query is not divided only for its cursor if such an expression has a subquery inside `CASE` or `coalesce`.

**Test.** `cursor_evaluates_a_subquery_only_in_its_chosen_branch`.

**Cost.** Such a cursor starts at its first fetch and makes all calls then, as before. A query with `FROM` and a volatile stored function is divided even without a cursor, which is unchanged.
