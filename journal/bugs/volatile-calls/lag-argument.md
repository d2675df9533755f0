# `lag` evaluated its argument for every row

**Found by** a developer's generated test (a model).

**Symptom.** `lag(nextval('s'))` over three rows made three calls, and PostgreSQL two.

**Cause.** SQLite computes a window function's arguments with its input.

**Fix.** `lag`, `lead`, `first_value`, `last_value` and `nth_value` look up the call's operands, and the call follows if the row exists.

Under `CASE`, `coalesce` or a subquery they look up only the columns, since a larger operand could fail in a row that skips it. A subquery gets them through `tenure_bind`.

**Failed attempts.** At first the call moved behind the query's sort and limit, like any other output. PostgreSQL makes it with the window. A lookup of a column inside a group key failed the check of the grouping, so the rewrite now follows that check.

**Cost.** One more window function for each operand.

**Open in 92af5969.** With a volatile offset, and for a correlated subquery in a view, the call runs once for each row: `lag_with_a_volatile_offset_makes_a_call_only_for_an_existing_row`. SQLite would evaluate the offset for each lookup, and a stored text cannot call `tenure_bind`. No fix of these two was tried.

**Test.** `tests/postgres/call_order.txt` and `lag_makes_a_conditional_call_only_for_an_existing_row`.

**Closed after 92af5969.** The remaining forms are refused if the argument can write. Test: the last case of `tests/postgres/cases/volatile_calls.sql`.
