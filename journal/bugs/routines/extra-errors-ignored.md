# `plpgsql.extra_errors` was ignored

**Found by** an independent tester of clients (a model), with PostgreSQL's regression tests.

**Symptom.** A routine went on where PostgreSQL raises the requested error.

**Cause.** Any parameter with a dot counts as the application's own.

**Fix.** Any value but `none` gets `0A000`.

**Cost.** That refusal, also in a new function's `SET` clause.

**Test.** `tests/postgres/cases/invalid_input.sql`.
