# A composite result skipped the check of its domain

**Found by** a developer (a model), in a second run of PostgreSQL's regression tests. No release had it: fdb380dc refuses such a function.

**Symptom.** A function that returns a domain over a composite type returned a row that violates it. In `FROM`, the whole row of any function with a
composite result had the type `record`, and `to_json` of it used the alias's column names.

**Cause.** The new support for domains in signatures checked only scalar results. A stored function's `FROM` item did not record its type.

**Fix.** Composite results are checked too, except in a set of PL/pgSQL, which PostgreSQL 15 does not check either. Outside stored definitions, the whole row has the function's type.

**Cost.** One more encoding of each such result.

**Test.** The last case of `tests/postgres/cases/routine_variables.sql`.
