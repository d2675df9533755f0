# Functions and the catalog ignored a session's settings before `cluster upgrade`

**Found by** an independent tester of upgrades (a model).

**Symptom.** With an empty `search_path`, definitions lacked their schemas and `current_schema()` was `public`. `pg_settings` omitted rows. psycopg's lookup in `pg_cursors` failed, which ended its transaction.

**Cause.** A request of version 4 has no settings. Its directive for the empty path reached only the translator, and a writer of 48f26e56 has no `pg_cursors`.

**Fix.** The writer turns the directive back into settings when a request arrives. A statement that names `pg_settings` carries all of them in a comment. The gateway replaces psycopg's lookup with a constant query, which every writer can run.

**Cost.** One test of each step for empty settings. A view on `pg_settings` still omits rows at version 4.

**Test.** `functions_and_the_catalog_follow_the_settings_at_version_4`, `lookup_of_a_cursor_works_at_version_4`.
