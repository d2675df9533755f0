# `pg_typeof` named the base type for an array of a domain

**Found by** an independent tester of queries (a model).

**Symptom.** `pg_typeof(ARRAY[1::amount])` was `integer[]`.

**Cause.** An array's expression dropped its elements' domain.

**Fix.** `ARRAY` and `array_agg` pass on the domain's array type, also through subqueries.

**Cost.** `pg_typeof` of a subscript or an array function gets `0A000` in a statement that builds such an array. A view's column and `unnest` still have the base type.

**Test.** `tests/postgres/cases/rare_writes.sql`.

**Still open.** `known_issue_view_and_unnest_keep_the_domain_of_an_array`.
