# `ROW(NULL) IS DISTINCT FROM NULL` was false

**Found by** an independent tester of queries (a model).

**Symptom.** A longer row got `42601`.

**Cause.** The row's fields were compared with the NULL.

**Fix.** Beside a NULL literal, a row is one value.

**Cost.** A stored definition keeps its result.

**Test.** `tests/postgres/cases/rare_writes.sql`.
