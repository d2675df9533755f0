# A volatile condition ran for all rows before the first output

**Found by** an independent tester of routines (a model).

**Symptom.** `INSERT ... SELECT take_number() FROM orders WHERE has_room()` exceeded the quota.

**Cause.** The calls of a select list move to an outer query, and the inner one, with `WHERE`, is completed first.

**Fix.** The conditions with a side effect move too, with all outputs, so that no output is computed for a rejected row.

That left a condition over a view, on the columns of a join, or under a limit. Moving it was unnecessary: the statement's snapshot already hides its own writes. So an inner query with any side effect is now a coroutine, and is not completed first.

That made `lag(f(id))` under a sort with a limit run too rarely, as an independent tester (a model) found: a coroutine computes its outputs only for the rows that enter the sorter. Such an inner query is still completed first.

The first fix also moved a condition past its query's locking clause, which then locked the rejected rows. It now stays.

**Cost.** If the condition moves, the inner query also stores the rejected rows. Otherwise its tables are open during the calls, as in a query with only a volatile condition.

**Open in 92af5969.** SQLite computes `row_number()` one row behind its input, so the condition runs for that next row first: `filter_under_a_window_sees_the_previous_row_of_its_insert`.
No fix was tried. It needs another implementation of windows, since SQLite's returns a row only once it has read the next.

**Test.** `tests/postgres/call_order.txt`, and `volatile_call_counts.rs` in the suite `engine`.

**In a write's `IN` subquery**, the inner query was still completed first. SQLite counts each copy of the condition as a reader of that common table, and stores one with two readers.
It is now `NOT MATERIALIZED`: `subquery_of_a_delete_alternates_its_condition_and_its_output`.

**Closed after 92af5969.** The condition under an unsorted window is refused if it and the rest of the statement use data, and one of them writes. Test: the last case of `tests/postgres/cases/volatile_calls.sql`.
