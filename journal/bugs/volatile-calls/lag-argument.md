# `lag` evaluated its argument for every row

**Found by** a developer's generated test (a model).

**Symptom.** `lag(nextval('s'))` over three rows made three calls, and PostgreSQL two.

**Cause.** SQLite computes a window function's arguments with its input.

**Fix.** `lag`, `lead`, `first_value`, `last_value` and `nth_value` look up the call's operands, and the call follows if the row exists.

**Failed attempt.** At first the call moved behind the query's sort and limit, like any other output. PostgreSQL makes it with the window.

**Cost.** One more window function for each operand. A call under `CASE`, `coalesce` or a subquery, or with a volatile window or offset, still runs once for each row, as it does in a view of an earlier release.

**Test.** `tests/postgres/cases/rare_writes.sql`.

**Still open.** `known_issue_lag_makes_a_conditional_call_only_for_an_existing_row`.
