# An undeletion returned an earlier database of that name

**Found by** an independent tester of the operator's tools (a model).

**Symptom.** A database was created and deleted while an import of its name ran. After the imported one was deleted, `db undelete` returned the other.

**Cause.** It took the highest id, and an import has its id from its start.

**Fix.** A lower id wins if its data is newer than the other's creation and it was also deleted later. The time alone would depend on the leader's clock.

**Failed attempt.** At first the predecessor of a restore in place could win too, if the leader's clock had been ahead, and the undeletion got 404. Another tester found that. A database with a successor now never wins.

A tester of the fleet found that such a predecessor could also hide a deleted database: after a catalog restore its successor can have the name `recovered-<id>`. The search now omits every replaced database.

**Cost.** None.

**Test.** `undeletion_finds_the_database_that_was_deleted_last`, `undeletion_ignores_a_predecessor_that_was_replaced_under_a_fast_clock` and `predecessor_of_a_recovered_database_hides_no_deleted_namesake`.
