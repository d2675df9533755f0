# `SET DateStyle = 'ISO, DMY'` was forgotten

**Found by** an independent tester of queries (a model).

**Symptom.** `SHOW` still gave `ISO, MDY`.

**Cause.** Every accepted value became the default.

**Fix.** The order is kept. It changes no other result, since a date such as `01/02/2024` is refused.

**Cost.** None.

**Test.** `tests/postgres/cases/rare_writes.sql`.
