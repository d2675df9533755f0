# Views and triggers of fdb380dc kept ignoring `COLLATE "C"`

**Found by** the author of [the translator's fix](../sql-semantics/ascii-collation-in-functions.md) (a model).

**Symptom.** `initcap` and patterns took accented characters for letters until the object was created again.

**Cause.** The stored text lacks the fix, and refusing it [broke views whose rows are ASCII](../sql-semantics/ascii-collation-refuses-correct-patterns.md).

**Fix.** The first use compares the text with a new translation. From cluster version 6, a migration stores the translation that has the old text's objects and constants.
It runs [like that of a sequence](../schema-text/dump-of-earlier-sequences.md), so usually before that use.

**Rejected.** Translating the source in each query, which reaches no other view or trigger that reads it.

**Left.** The definitions of a table. New values of a generated column or an index can violate a key, and a corrected check can reject its own rows:
`known_issue_earlier_generated_column_follows_the_c_collation`.

**Cost.** A view of fdb380dc or a trigger with a case conversion or a pattern is translated once more after each schema change.

**Tests.** `earlier_view_follows_the_c_collation` and `earlier_trigger_follows_the_c_collation` in the suite `engine`.
