# Most functions ignored `COLLATE "C"`

**Found by** an independent tester of queries (a model).

**Symptom.** `regexp_replace`, `SIMILAR TO`, `initcap`, `ILIKE ANY` and others took accented characters for letters.

**Cause.** Only five functions and operators had the rule, and the result of a set-returning function lost the collation.

**Fix.** Every function with a pattern has it. The first version refused non-ASCII text; see [the regression](ascii-collation-refuses-correct-patterns.md). The views and triggers of fdb380dc are [migrated](../earlier-releases/earlier-view-ignores-collation.md).

**Test.** `ascii_collation.sql` in the suite `postgres`, and `mistranslations.rs` in the suite `sql`.
