# Correct patterns under `COLLATE "C"` were refused

**Found by** an independent tester of the fixes (a model). No release had it.

**Symptom.** A view of fdb380dc with `regexp_replace` failed with `0A000` although all rows were ASCII. So did `~ ANY (ARRAY['1'])` and `'(?:1)'` on other text.

**Cause.** The fix for that collation refused every call whose result might depend on it, and every stored view with such a call.

**Fix.** The matcher and `initcap` implement the collation, so nothing is refused. The comment `(?#collate C)` at the start of a pattern selects it. Earlier builds reject that comment, so it is added only for non-ASCII or volatile text. Views and triggers of fdb380dc are no longer refused for the collation. Cost: on non-ASCII text they keep Unicode's classes and case until they are created again.

**Test.** `ascii_collation.sql` in the suite `postgres`, and `mistranslations.rs` in the suite `sql`.
