# SQLite's conflict clauses decided in another order

**Found by** an independent tester of queries (a model).

**Symptom.** With `code UNIQUE, id PRIMARY KEY ON CONFLICT IGNORE`, a duplicate of both failed, where SQLite ignores it.

**Cause.** The stored definition moved the primary key to the front, as PostgreSQL creates it first.

**Fix.** The keys keep their order if one has a conflict clause.

**Cost.** A table that an earlier release created has lost the declared order, and keeps its behavior.

**Test.** `every_order_of_keys_decides_as_in_sqlite`.
