# Five rare forms had other results

**Found by** an independent tester of applications (a model).

**Symptom.** `true::citext` was `t`, `SELECT (t.*)` had one column, `RETURN NEXT` of a NULL row gave NULL, `jsonb_insert` with a NULL path gave a `bytea`, and the catalog listed a repeated column of a foreign key once.

**Cause.** Each lacked a case of its own.

**Fix.** Four have the result of PostgreSQL. `jsonb_insert` on `jsonb` fails with `0A000` unless its path is a `text` or a literal that starts with `$`, which select the function of SQLite.

**Test.** `rare_forms.sql` and `whole_rows.sql` in the suite `postgres`.
