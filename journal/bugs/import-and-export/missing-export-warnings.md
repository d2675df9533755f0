# An export did not warn about two kinds of table that SQLite cannot use

**Found by** independent testers (models).

**Symptom.** SQLite could not insert into a table with a `nextval` default. A check on `numeric` values of over 15 digits failed its integrity check.

**Cause.** The engine's own functions were not among the names that need a warning. A replaced collation did not count as a substitute, so its table was not verified.

**Fix.** Both now count.

**Cost.** One more scan of a table that compares `numeric` or `interval` values.

**Test.** `export_with_a_sequence_default_is_writable_or_has_a_warning`, and that of [the later fix for long numbers](inexact-substitutes.md).
