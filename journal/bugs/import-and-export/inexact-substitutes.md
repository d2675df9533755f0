# SQLite could not check or write an exported table with long numbers

**Found by** an independent tester of the operator's tools (a model). A [first fix](missing-export-warnings.md) only added a warning.

**Symptom.** With `CHECK (low < high)` on values that differ in their 21st digit, `integrity_check` failed for the whole file.

**Cause.** The substitute compares 15 digits and rejected the row, so the table kept a collation that SQLite lacks.

**Fix.** The checks of such a table accept the values that a substitute cannot judge: numbers of over 15 digits, and text outside ASCII. If that is not enough,
its indexes with substitutes lose `UNIQUE`. An import restores and verifies the original definitions.

**Rejected.** Listing the exempt rows in the check, which has no bound and would keep deleted values in the schema.

**Left.** A virtual column whose values would change, and a check that needs microseconds, keep their functions, with a warning.

**Cost.** Up to two more verifications of such a table.

**Test.** `export_with_inexact_substitutes_is_intact_and_writable`.
