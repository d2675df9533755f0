# An import accepted a value that violates its column's domain

**Found by** the author of the fix for generated columns (a model), by looking for the same mistake elsewhere.

**Symptom.** SQLite wrote `É` under a domain that requires `VALUE = lower(VALUE)`, and the import kept it.

**Cause.** A substitute can accept more than the original. The import evaluated the original checks of tables again, but not those of domains.

**Fix.** It evaluates both.

**Cost.** One scan for each column whose domain has a constraint.

**Test.** `a_written_value_keeps_its_meaning_or_is_refused`.
