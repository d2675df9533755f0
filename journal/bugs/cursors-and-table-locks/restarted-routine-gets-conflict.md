# A routine got 40001 after it had waited for a migration

**Found by** an independent tester of the engine's fixes (a model).

**Symptom.** Under `READ COMMITTED`, a routine that read a table and then updated it got `40001` after its wait for `ALTER TABLE`, `TRUNCATE` or `LOCK TABLE`. This was a regression of the check against overwriting such a change.

**Cause.** The routine added its context to the error that ends an attempt. The attempt then counted as one that had shown data, so its tables stayed among the transaction's reads.

**Fix.** That error is recognized with any context. An autocommit statement also drops its tables at every restart.

**Test.** `routine_that_has_waited_for_an_exclusive_change_gets_no_conflict`.

**Cost.** None.
