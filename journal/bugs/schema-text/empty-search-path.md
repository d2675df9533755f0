# An empty `search_path` meant `public`

**Found by** a review of the manual's listed differences (by a model).

**Symptom.** After `SET search_path = ''`, `DELETE FROM t` emptied `public.t`. PostgreSQL gives `42P01`.

**Cause.** The setting was accepted for `pg_dump`, which qualifies its names, and never reached the writer.

**Fix.** The gateway puts a directive before each such statement, which also keeps its plan apart in every cache. The
translator then finds only temp and catalog relations without a schema. The first fix checked only the target of DDL, so
queries, foreign keys and sequences in it were still found in `public`. The definition parser now applies the path to every name of
the client's text, and stored text keeps its own.

**Cost.** Catalog functions whose result depends on the path, such as `to_regclass('t')`, get `0A000` under an empty one.

**Tests.** `tests/postgres/cases/session_objects.sql`.
