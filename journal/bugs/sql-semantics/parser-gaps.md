# A subquery that starts with a parenthesis was refused, and `interval(0) '...'` ignored its precision

**Found by** an independent tester of clients (a model), with Django's `Subquery(a.union(b))`.

**Cause.** `sqlparser` reads `((SELECT` as an expression, and discards the precision before an interval literal.

**Fix.** The dialect looks past the first term for a set operator. The literal is respelled as a cast, whose precision is refused as documented.

**Test.** `rare_forms.sql` in the suite `postgres`.
