# A partial index on a legacy timestamp was no longer used

**Found by** an independent tester of the SQL fixes (a model).

**Symptom.** A lookup with `valid_to = '9999-12-31 00:00:00'` scanned the table.

**Cause.** An earlier fix turns `=` into a list of the value's forms, which does not imply the index's predicate.

**Fix.** A comparison stays as written if a partial index has that column and constant.

**Cost.** Like the index, that comparison does not match the constant's other forms. No query can both use the index and find rows outside it.

**Test.** `a_partial_index_on_a_legacy_timestamp_is_usable` in the suite `sql`.
