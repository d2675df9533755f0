# An import changed a view that compares a time with a literal of minutes

**Found by** an independent tester of the operator's tools (a model). No release had it.

**Symptom.** With values such as `1997-12-31T17:00:00`, a view with `at >= '1997-12-31 18:00'` had other rows after the import, without a warning.

**Cause.** The [check of comparisons](compared-column-conversion.md) treated every prefix of the stored form like a date, which is the same in all forms.

**Fix.** For a longer prefix, the import is refused if the conversion changes that part of any value.

**Cost.** One more scan of the column.

**Test.** `import_changes_no_result_of_a_view_or_trigger`.
