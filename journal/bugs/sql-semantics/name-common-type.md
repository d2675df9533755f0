# `greatest` of a `char(n)` and a `name` kept the padding

**Found by** an independent tester of the SQL fixes (a model).

**Cause.** The cast from `name` to `char` or `varchar` counted as implicit, so the first operand's type won. In PostgreSQL it needs an assignment.

**Fix.** It does here too.

**Test.** `text.sql` in the suite `postgres`.
