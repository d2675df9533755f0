# A function's CREATE TABLE failed its query after a rollback

**Found by** an independent tester of the engine's fixes (a model).

**Symptom.** After a rolled-back `CREATE TABLE`, a query that opened a table after such a call got `57014`, and so did each retry.

**Cause.** The definition first edits the stored catalog to skip the unused OIDs. That changes options of the SQLite connection, which expires all running statements.

**Fix.** The edit precedes the outermost statement, which starts again for it if necessary.

**Test.** `query_opens_a_table_after_its_function_has_skipped_unused_oids`.

**Cost.** At most one restart. After an exception block of the same statement has undone a creation, the edit still runs under its callers.
