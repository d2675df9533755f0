# A dumped `BEGIN ATOMIC` procedure emptied another schema's table

**Found by** an independent tester of applications (a model).

**Symptom.** The copy of a procedure that was created under `search_path = staging` deleted from `public.orders`.

**Cause.** The catalog showed the body as a string, without its creation's path.

**Fix.** `CREATE` adds a schema to each token for which the translation stays the same, until it needs no path. Doing so in the catalog was rejected, since
translating a `regclass` literal loads the catalog. An earlier release's routine is shown with `SET search_path`.

**Test.** `tests/postgres/cases/bindings.sql`.

**Cost.** The copy has a string body, which later schema changes do not protect.
