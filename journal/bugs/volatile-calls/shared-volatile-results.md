# Equal volatile expressions shared one result

**Found by** an independent tester of queries (a model).

**Symptom.** Two equal aggregates of random characters gave the same token, and two uses of a view the same random row.

**Cause.** SQLite merges equal aggregates, and materializes a view once for a self-join.

**Fix.** A volatile aggregate gets a number when its names are resolved, so only the copies that SQLite makes for `ORDER BY` equal it. A volatile view is materialized for each use. The numbers at first separated the two copies of an aggregate in the key of a named window, so a query with such a key shares equal aggregates as before.

**Test.** `call_counts.txt` in the suite `postgres`.
