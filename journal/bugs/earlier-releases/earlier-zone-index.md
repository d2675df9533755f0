# An index of the last release missed times before 1970

**Found by** a check of the fix of [the zone histories](zone-history.md) (a model).

**Symptom.** After the upgrade, a lookup by `at AT TIME ZONE 'Europe/Oslo'` missed a row of 1962.

**Cause.** That fix changed the results of a function whose values deaca46 had stored in indexes.

**Fix.** New indexes and generated columns mark their calls. A patch to SQLite gives an unmarked one the last release's function, unless its zone is a constant without a history.
So its entries stay valid for writes and upserts, and no query or view matches it.

**Rejected.** Hiding the index from queries alone would leave a deletion unable to find its entry. `REINDEX` at the first wake can violate a unique index, and a rolling upgrade can return the database to the last release.

**Cost.** Such an index serves no query, and a generated column keeps the old offsets, until it is created again. If the last release writes an early time to a new index during a rolling upgrade, that needs `REINDEX`.

**Tests.** `an_earlier_releases_index_finds_a_time_in_a_linked_zone` and `an_index_with_current_offsets_serves_queries` in the suite `sql`.
