# The catalog omits an index's order of NULLs

**Found by** an independent tester of clients (a model), in a comparison with PostgreSQL 15.

**Cause.** SQLite reads an index with its NULLs at either end, so the parser discards the clause. The catalog also lacks a column's collation, the name of a foreign key's
parent key, and `contypid` and `confkey` in `pg_constraint`.

**Open.** It was found too late to try a fix. Only reflection is affected.

**Test.** `known_issue_an_index_definition_has_its_order_of_nulls` in the suite `sql`.
