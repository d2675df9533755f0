# A subquery that starts with a parenthesis was refused, and `interval(0) '...'` ignored its precision

**Found by** an independent tester of clients (a model), with Django's `Subquery(a.union(b))`.

**Cause.** `sqlparser` reads `((SELECT` as an expression, and discards the precision before an interval literal.

**Fix.** The dialect looks past the first term for a set operator. The literal is respelled as a cast, whose precision is refused as documented.

**Test.** `rare_forms.sql` in the suite `postgres`.

**`INSERT INTO copies TABLE source`** got `42601`, as a developer (a model) found: `sqlparser` takes `TABLE` for an alias. The statement gets a column list that stands for none. The test is in `rare_writes.sql`.

**`pg_dump --table`** and its exclusions got `42601`, as an independent tester of clients (a model) found, for `relkind OPERATOR(pg_catalog.=) ANY (...)`. After a column, that is respelled
without the schema, and refused for `citext`, whose result would differ. The test is in `registered_types.sql`.
