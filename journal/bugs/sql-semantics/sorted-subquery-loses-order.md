# A sorted subquery was read in another order

**Found by** an independent tester of queries (a model).

**Symptom.** `string_agg` over a sorted view in a correlated subquery, and `unnest` beside a sorted subquery, ignored its `ORDER BY`.

**Cause.** An automatic index returns equal keys in the order of its other columns. A set-returning function becomes a join, in which SQLite drops the order of a subquery.

**Fix.** `481-subquery-order.patch`. Cost: one more integer in each entry of an automatic index on a subquery, and the sort.

**Test.** `subquery_results.sql` in the suite `postgres`.
