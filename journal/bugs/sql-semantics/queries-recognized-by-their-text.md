# A user's query was taken for one of psql's

**Symptom.** `SELECT pol.polname, pol.polpermissive, ... FROM pol` on a user's table returned no row. Also,
`'varchar(30)'::regtype` and `'missing'::regtype` were NULL, and index definitions lacked their schema, casts and order of NULLs.

**Cause.** 24 queries of psql, drivers and ORMs needed arrays or catalog tables that did not exist. Each was recognized by
its first words and rewritten. `regtype` was a lookup in a list of names.

**Fix.** No statement is rewritten by its text. [The catalog](../../decisions/sql/system-catalog.md) has PostgreSQL's tables,
and arrays, subscripts and set-returning functions work in any query. `regtype` parses the grammar of a type's name.

**Test.** `object_names.sql`, `catalog_definitions.sql` and `arrays.sql` in `tests/postgres/cases`, which run on PostgreSQL too.
