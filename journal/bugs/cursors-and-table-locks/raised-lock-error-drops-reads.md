# A routine that raised `55P03` committed a write skew

**Found by** an independent tester of the engine (a model). fdb380dc has it too.

**Symptom.** Under a savepoint, a function read a table and raised `lock_not_available` or `deadlock_detected`. The client wrote according to that answer, and committed after the table had changed.

**Cause.** The reads of a statement with those states were discarded, since the error of a lock shows no data.

**Fix.** They are kept if a routine has raised the error.

**Test.** `undone_checks::routine_that_raises_the_state_of_a_lock_keeps_its_reads`.

**Cost.** None.
