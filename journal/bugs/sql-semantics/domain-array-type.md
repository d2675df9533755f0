# `pg_typeof` named the base type for an array of a domain

**Found by** an independent tester of queries (a model).

**Symptom.** `pg_typeof(ARRAY[1::amount])` was `integer[]`.

**Cause.** An array's expression dropped its elements' domain.

**Fix.** `ARRAY` and `array_agg` pass on the domain's array type, also through subqueries.

Subscripts and `unnest` pass on the elements' domain, and a view records it in its marker.

**Cost.** `pg_typeof` of another array function, and `CREATE TABLE AS` with an array, get `0A000` in a statement that has such an array. A view of an earlier release has the base type until it is replaced.

**Test.** `tests/postgres/cases/derived_domains.sql` and `view_and_unnest_keep_the_domain_of_an_array`.
