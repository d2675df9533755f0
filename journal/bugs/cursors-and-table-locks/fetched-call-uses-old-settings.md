# The calls of a later fetch had the settings of the first

**Found by** an independent tester of the engine (a model).

**Symptom.** After `SET LOCAL app.actor` between two fetches, a volatile function still stored the earlier actor.

**Cause.** A `Fetch` step has no settings, so the writer repeated the first execution. The check that refuses a changed setting covered only streamed queries.

**Fix.** Before each fetch of a query with such calls, the gateway describes an empty statement, whose settings the writer gives the cursor. Its names keep their first meaning.
The fetch gets `0A000` if no settings have arrived, or if the query has already read one for its rows.

**Rejected.** A new field in `Fetch`, which needs a cluster version for the same effect. Refusing after any change, which would hit `SET LOCAL statement_timeout`.

**Test.** `calls_of_a_fetch_have_its_settings`.

**Cost.** One more step for each such fetch.
