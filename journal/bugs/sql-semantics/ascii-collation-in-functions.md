# Most functions ignored `COLLATE "C"`

**Found by** an independent tester of queries (a model).

**Symptom.** `regexp_replace`, `SIMILAR TO`, `initcap`, `ILIKE ANY` and others took accented characters for letters.

**Cause.** Only five functions and operators had the rule, and the result of a set-returning function lost the collation.

**Fix.** Every function with a pattern has it. Cost: where the case or class of a non-ASCII character can matter, they fail with `0A000`, as `~` does. A view or trigger that fdb380dc stored with such a call fails until it is created again.

**Test.** `ascii_collation.sql` in the suite `postgres`, and `mistranslations.rs` in the suite `sql`.
