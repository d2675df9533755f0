# Moving a primary key reset two sequences

**Found by** an independent tester of schema changes (a model).

**Symptom.** After a dump was loaded, an identity column continued at the value of the key's sequence, and repeated stored numbers.

**Cause.** The key's counter has the table's name. Counters were renamed in column order, so the new key's replaced the old key's, and was then renamed again.

**Fix.** The former key gives up that name first.

**Test.** `tests/postgres/cases/compound_changes.sql`, and `compound_changes_alter_only_what_they_name`.

**Cost.** None.
