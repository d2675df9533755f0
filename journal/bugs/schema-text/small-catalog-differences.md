# Three answers of the catalog differed

**Found by** an independent tester of clients (a model), with PostgreSQL's regression tests.

**Symptom.** An index's repeated column kept its name in `pg_attribute`, a domain's `DEFAULT NULL` showed as a default, and `has_column_privilege` was true for any negative column number.

**Cause.** These rules of PostgreSQL were missing.

**Fix.** They are implemented.

**Cost.** None.

**Test.** The last case of `tests/postgres/cases/catalog.sql`, and `tests/postgres/cases/invalid_input.sql`.
