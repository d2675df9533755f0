# `CREATE TABLE AS` lost the domain of a function's result

**Found by** a developer (a model).

**Symptom.** The column had the base type, and accepted values that the domain forbids. `pg_typeof` of a result or of a routine's variable named the base type. A domain's violation also lacked the error field with the type's name, and `RAISE ... USING DATATYPE` had no effect.

**Cause.** Only casts and columns gave an expression a domain. An error had no such field.

**Fix.** Results, `OUT` parameters, variables and their fields pass on theirs. The field exists from cluster version 6 on.

**Cost.** One more field in an error's message between nodes.

**Still open.** PostgreSQL does not check the values that `CREATE TABLE AS` copies, so an outer join can store NULL in a `NOT NULL` domain. Tenure refuses that row: `known_issue_table_from_an_outer_join_stores_null_in_a_not_null_domain`.
fdb380dc refused it too for a column, a view, a subquery and `lag`. It ran the statement for a field of a function's rows and for an array's element, but only because it lost the domain.
Storing the row would break the promise that a stored value fits its column: the domain is a check of the table, so each later rewrite, and the restore of a dump, would fail on it.

**Test.** `tests/postgres/cases/derived_domains.sql` and `violation_of_a_domain_names_its_data_type`.
