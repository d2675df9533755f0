# `ANALYZE` in a function made the calling write run twice

**Found by** an independent tester of queries (a model).

**Symptom.** `INSERT ... VALUES (f())` committed the writes of two calls and a corrupt index, if `f` ran `ANALYZE` once. If it always did, the statement ran 51 times and failed.

**Cause.** `ANALYZE` changes the schema's version, and was not among the schema changes that a write's function may not make. The running `INSERT` expired, and `sqlite3_step`
compiled and ran it again over its first attempt's writes.

**Fix.** Such an `ANALYZE` runs when the write has ended, since statistics change no result. Any other schema change in a script is refused there. A statement that expires after its start
now fails, and is never repeated.

**Cost.** The rest of that write plans with the old statistics.

**Tests.** `constraint_calls.sql` in the suite `postgres`, and `analyze_inside_a_write_runs_after_it` in the suite `engine`.
