# `pg_typeof` named the base type for an array of a domain

**Found by** an independent tester of queries (a model).

**Symptom.** `pg_typeof(ARRAY[1::amount])` was `integer[]`.

**Cause.** An array's expression dropped its elements' domain.

**Fix.** `ARRAY` and `array_agg` pass on the domain's array type, also through subqueries.

Subscripts and `unnest` pass on the elements' domain, as do the functions that change an array, and a view records it in its marker.
`ARRAY[...]` of a domain over an array added a dimension, where PostgreSQL makes the arrays its elements. That gets `0A000`.

**Cost.** `CREATE TABLE AS` with such an array gets `0A000`, as does `pg_typeof` of another array in a statement that has one. A view of an earlier release has the base type until it is replaced.

A write to such a view's column gave its trigger unchecked elements. The trigger's check of its new row now covers them, unless an `UPDATE` keeps the array.
The first version lacked that exception, and refused the NULL of an outer join there, as an independent tester of SQL (a model) found.

**Open in 92af5969.** Such a result column is described with the base type's array: `array_of_a_domain_is_described_with_its_own_type`. No fix was tried. The binary
form of an array has its elements' OID, which the codec takes from the base type, and drivers that return a list today would return the text of an unknown type.

**Test.** `tests/postgres/cases/derived_domains.sql` and `view_and_unnest_keep_the_domain_of_an_array`.

**Closed after 92af5969.** From cluster version 7, the column has the domain's array type, and its binary form the domain's OID.
