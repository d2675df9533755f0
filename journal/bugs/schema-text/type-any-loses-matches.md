# `TYPE any` made lookups miss stored rows

**Found by** an independent tester of the fixes (a model). No release had it.

**Symptom.** After `ALTER COLUMN code TYPE any` on a column of that type, `code = '1234'` no longer found the row that was inserted as `'1234'`.

**Cause.** The [fix of unknown type names](unknown-type-name.md) made `TYPE any` remove every affinity, so that it converts no value. But `NUMERIC`
affinity had stored 1234, and the comparison no longer converted its operand.

**Fix.** An untyped column with that affinity keeps it, as does an integer column without `USING`. Every other column still gets none.

**Test.** `a_change_to_any_keeps_the_values_and_their_matches`. `a_change_of_type_keeps_the_stored_rows` changes a column's affinity again.

**Cost.** None.
