# A cast to a domain checked another value

**Found by** an independent tester of SQL (a model).

**Symptom.** With `CHECK (VALUE[1] < VALUE[2])` or `CHECK ("value" > 0)`, a cast checked the statement's own column `value`, and accepted invalid data. Without such a column it got `42703`,
which a handler could catch. An operand under `COLLATE "C"` was checked under that collation.

**Cause.** Only a bare, unquoted `VALUE` was replaced, by the operand as it was.

**Fix.** The lookup of every column's name replaces it, and the check has the default collation.

**Cost.** None. A definition that an earlier release stored with such a cast keeps its text until it is created again.

**Test.** `tests/postgres/cases/domains.sql` and `ascii_collation.sql`.
