# Expressions failed below their documented limits

**Found by** an independent tester of tenant isolation (a model).

**Symptom.** 1,000 `OR` terms, 45 nested subqueries, `greatest` with 127 arguments and a long `IN` list of computed values got `54001` or `54000`.

**Cause.** SQLite applies the same limits to the generated text. It counts each term of a chain as a level, adds a subquery's height once for each
query around it, and counts the type code of `greatest` as an argument. `IN` became a chain of `OR`.

**Fix.** Long chains are grouped, `greatest` is nested once, and many candidates of one type stay a list. A patch to SQLite counts a subquery's height once.

**Test.** `expressions_at_their_documented_limits_succeed` in the suite `isolation`.
