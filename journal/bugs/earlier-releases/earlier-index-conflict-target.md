# `ON CONFLICT` did not find an index of deaca46 on `lower(s COLLATE "C")`

**Found by** an independent tester of the operator's tools (a model), before a release.

**Cause.** SQLite matches a conflict target with an index by the generated text, which the fix for that collation changed.

**Fix.** An expression that is spelled like the source of an index's expression takes that one's stored text.

**Left.** After a rollback, deaca46 gives `42P10` for such an index of this release until it is created again.

**Test.** `a_conflict_target_finds_an_index_that_another_release_translated` in the suite `sql`.
