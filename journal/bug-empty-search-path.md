# An empty `search_path` meant `public`

**Found by** a review of the manual's listed differences (by a model).

**Symptom.** After `SET search_path = ''`, `DELETE FROM t` emptied `public.t`. PostgreSQL gives `42P01`.

**Cause.** The setting was accepted for `pg_dump`, which qualifies its names, and never reached the writer.

**Fix.** The gateway puts a directive before each such statement, which also keeps its plan apart in every cache. The
translator then finds only temp and catalog relations without a schema. In DDL it checks the target, and still finds other
unqualified names in `public`, since stored definitions go through the same resolver.

**Tests.** `tests/postgres/cases/session_objects.sql`.
