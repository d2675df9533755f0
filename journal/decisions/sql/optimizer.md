# The translator rewrites, and SQLite's planner chooses

A rewrite on the typed tree knows types, volatility and which expressions can fail, but no row counts. SQLite's planner has the
counts. So the translator applies only what cannot lose, and otherwise emits both forms of a condition, as a pair of which the planner
keeps one. An `EXISTS` thus becomes a probe and a set of keys, and a join to a grouped subquery gets a list of keys that is dropped
if it is long. A cached translation stays valid when the statistics change.

New operators are patches: hashed groups, temporary indexes on expressions and in correlated subqueries, and costs for `LIMIT`
and for the page behind an index entry. The hash table holds the accumulators of the first groups, and the rows of any others go to the
sorter as before. Each optimization has a bit in one mask, which is empty before cluster version 7.

| Rejected | Reason |
| --- | --- |
| A cost model in the translator | It would duplicate the access paths, and each parameter value would need another translation |
| `EXISTS` as a join with `DISTINCT` | It needs a key for each outer row, and loses the order of an index |
| A hash join operator | A temporary index already makes a join O(n log n), spills, and yields |
| Costs that depend on the node's cache | A cursor that is repeated on another writer needs the same plan |
| Skipping a large value to reach a later column, or updating beside it | Overflow pages are a linked list, and a record is rewritten whole. Either needs another file format |

Three guesses were wrong. SQLite builds a Bloom filter from a whole table even if a `LIMIT` stops after 20 rows, which cost 15 ms. An index with
few distinct values displaced the temporary index on the join key. And a general decimal type, not the plans, took most of the time of sums.

## Checks

A generator writes queries over skewed tables with NULLs, and compares the rows and errors with each optimization on and off.
Other tests count the virtual machine's steps, so that a lost optimization fails without a clock.

The generator found one crash, in a full join. It missed two wrong answers of inlined functions: their definitions did not count as read, and
an unused argument no longer decided the grouping. Of three planted faults, it detects a `NOT IN` that ignores NULLs, and a flattened outer join that has
a computed column, for which it needed another form. It does not detect a lookup for each row of a page under an inner join, which may be equivalent.

## Results

These are single runs on a busy machine, as geometric means of the time over PostgreSQL 18's. The gains include the statistics.

| Queries | Before, with `ANALYZE` | After, without |
| --- | --- | --- |
| 94 of a shop | 4.3 | 1.7, before `gin` indexes |
| TPC-H | 2.2, with four at 10 or more | 1.0, and at most 5 |

About half of the shop's queries take little more than the round trip through the gateway, which is twice PostgreSQL's.
