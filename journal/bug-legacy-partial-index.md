# A partial index on a legacy timestamp was no longer used

**Found by** an independent tester of the SQL fixes (a model).

**Symptom.** A lookup with `valid_to = '9999-12-31 00:00:00'` scanned the table.

**Cause.** An earlier fix turns `=` into a list of the value's forms, which does not imply the index's predicate.

**Fix.** A comparison stays as written if the column has [only stored forms](bug-legacy-stored-forms.md). The first fix did that for every
constant that a partial index has, and missed the constant's other forms.

**Cost.** A column with other forms does not use the index. No query can both use it and find rows outside it.

**Test.** `a_partial_index_on_a_legacy_timestamp_is_usable` in the suite `sql`.
