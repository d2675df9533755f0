# A dump lacked schemas, dependencies and collations

**Found by** independent testers of applications and of schema changes (models).

**Symptom.** PostgreSQL rejected `uuid_generate_v4()`, `::citext`, `gin_trgm_ops`, a domain's function and a common table's namesake, or created a domain before its sequence, and a view before the key in its `GROUP BY`.
It compared `citext` by case in checks and views. A `NOCASE` column became case-sensitive.

**Cause.** Tenure has the objects of extensions built in, and found names by their tokens. `pg_depend` lacked domains, `regclass` literals and parameter defaults.

**Fix.** The resolver reports each relation, call and operator of `citext`, which get their schemas. The parser reads `OPERATOR(public.=) ANY`.
A dump's `GROUP BY` also lists the columns that the key determines. `pg_collation` has `nocase` and `rtrim`.

**Tests.** `dumped_expression_has_the_schemas_of_extensions_and_functions`, `catalog_shows_the_nocase_collation_of_a_column`, `generated_dumps.rs`.

**Cost.** `BETWEEN` and `ESCAPE` on `citext` fail a restore. The constructs without a syntax for an operator's schema have [their own entry](dump-compares-citext-by-case.md).
