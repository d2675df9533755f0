# Column aliases renamed the fields of a whole row

**Found by** an independent tester of queries (a model).

**Symptom.** `to_jsonb(u) FROM users u (a, b)` had the keys `a` and `b`.

**Cause.** A relation with column aliases becomes a subquery, whose row is an anonymous record.

**Fix.** The resolver keeps the relation of such a subquery. A view that fdb380dc stored keeps the aliases as its keys.

**Test.** `whole_rows.sql` in the suite `postgres`.
