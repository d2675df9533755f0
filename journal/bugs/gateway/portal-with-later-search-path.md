# A cursor read another schema's table

**Found by** an independent tester of clients (a model).

**Symptom.** `search_path` changed between `DECLARE` or `Bind` and the first fetch, which returned the new schema's rows.

**Cause.** The writer resolves names at the first execution, and got the settings of that moment.

**Fix.** The portal keeps the settings of its `Bind`, and its execution gets that path. A portal that would need both paths (a
write, a stored routine, `current_schema`) gets `0A000`, as does one whose `timestamptz` parameter would be read in another zone.
A routine behind a view was not seen, which [a later fix](routine-with-path-of-declare.md) corrects for all queries.

**Rejected.** Starting the query at the `SET`: the first `FETCH` chooses the formats, and asyncpg's would be refused.

**Cost.** Those refusals. A session's image has no such path, so the portal also gets `0A000` after a gateway's replacement.

**Tests.** `portal_resolves_names_with_the_search_path_of_its_bind`.
