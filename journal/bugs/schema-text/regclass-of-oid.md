# psql's `\d` failed for a table outside `public`

**Found by** an independent tester of clients (a model), before a release.

**Cause.** psql casts an OID's text to `regclass`, which was looked up among visible relations only. An earlier fix turned the resulting NULL into `42P01`.

**Fix.** Digits are an OID, as in PostgreSQL. A name in `information_schema` is NULL again.

**Test.** The last case of `cases/catalog.sql` in the suite `postgres`.
