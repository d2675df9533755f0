# A subquery beside a volatile call ran in spite of its guard

**Found by** a developer and an independent tester of the engine (models).

**Symptom.** `CASE WHEN n > 0 THEN f((SELECT 10 / n)) END` failed with `22012`, which a handler could catch. A guarded subquery with a volatile call made that call for every row.

**Cause.** The calls of a select list move to an outer query, and the inner one computed each subquery that was no direct operand of the `CASE`, `AND` or `OR`.

**Fix.** A subquery moves inwards only together with all of its guards. Any node that is not known to evaluate all operands counts as a guard. The statement's snapshot hides the calls' writes from a subquery that stays.

**Failed attempt.** The first version left the query's common tables on the inner query, where such a subquery could not read them (`42P01`). It also still moved a guarded comparison of rows.

A subquery that stays fails with `57014` after a call has changed the schema, as an independent tester (a model) found. So under a `CASE` without a volatile test, it moves inwards with a copy of the tests.

**Cost.** Under any other guard, a cursor makes its calls at its first fetch. Such a subquery failed after a schema change too, which fdb380dc had run; see [its fix](../nested-statements/definition-under-a-query.md).

**Test.** `tests/postgres/call_order.txt`.
