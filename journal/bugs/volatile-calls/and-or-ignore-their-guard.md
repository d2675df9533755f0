# `AND` and `OR` made the call that they guard

**Found by** an independent tester of queries (a model).

**Symptom.** `IF has_funds(500) AND debit(500)` debited an account without funds.

**Cause.** As values, the operators of SQLite compute both operands. They also start with the right one if only the left one has a subquery.

**Fix.** With a stored routine or a volatile call in them, they go from left to right and stop at the first decisive operand (`480-call-counts.patch`). The count of calls then showed the opposite fault too. SQLite skipped a subquery beside a NULL operand, the later candidates of `IN`, and the rest of an `AND` after a NULL in `CASE`. A first version evaluated `WHERE NOT (a OR f())` as a value, but PostgreSQL makes two conditions of it, so a NULL ends it. Cost: such a condition no longer tests its cheap operand before a subquery.

**Test.** `call_counts.txt` in the suite `postgres`.
