# A key's change from -0 to 0 ran no action

**Found by** an independent tester of clients (a model), with PostgreSQL's regression tests.

**Symptom.** `ON UPDATE CASCADE` left -0 in the referencing row.

**Cause.** The test for a changed key compared the numbers, which are equal.

**Fix.** It also compares the bytes of a float key.

**Cost.** Seven more instructions for each float column of an updated key whose value stays equal.

**Test.** `tests/postgres/cases/key_changes.sql`.
