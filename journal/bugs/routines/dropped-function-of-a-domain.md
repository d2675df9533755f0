# `DROP FUNCTION ... CASCADE` ignored domains

**Found by** an independent tester of schema changes (a model).

**Symptom.** A domain kept a check that called the dropped function, so every insert got `42883`. A column that lost its own default stored NULL instead of its domain's.

**Cause.** The drop searched only `sqlite_schema`, and edited a column's default without its domain.

**Fix.** It removes the check by the code of `ALTER DOMAIN`, and the default by that of `DROP DEFAULT`. A domain whose default calls the function is dropped, as in PostgreSQL.

**Failed attempt.** Refusing that last case broke `DROP SCHEMA ... CASCADE` in the generated test of bindings.

**Cost.** Like `ALTER DOMAIN`, it gets `0A000` while a view or trigger casts to the domain.

**Tests.** `dropped_function_leaves_domains_usable` and `tests/postgres/cases/signature_domains.sql`.
