# A partial index on a legacy timestamp was no longer used

**Found by** an independent tester of the SQL fixes (a model).

**Symptom.** A lookup with `valid_to = '9999-12-31 00:00:00'` scanned the table.

**Cause.** An earlier fix turns `=` into a list of the value's forms, which does not imply the index's predicate.

**Fix.** A comparison stays as written if the column has [only stored forms](legacy-stored-forms.md). The first fix did that for every
constant that a partial index has, and missed the constant's other forms.

A new index converts a column that has other forms. Queries used another text for that conversion, so it served none. They now use the index's text.

**Left.** An older index on such a column stays unused. It lacks the rows that match in another form, so no query can both use it and find them.
`INDEXED BY` failed for that reason, and is now ignored: `a_hint_for_a_partial_index_finds_every_form`.

**Tests.** `a_partial_index_on_a_legacy_timestamp_is_usable` and `a_new_partial_or_expression_index_serves_a_column_with_other_forms` in the suite `sql`.
