# An `INSERT` that called a function crashed the node if its table had a trigger

**Found by** an independent tester of writes (a model).

**Symptom.** An `INSERT` of several rows with a volatile call ended the compute node with SIGSEGV, if the table had an integer primary key and a `BEFORE` trigger in SQLite's syntax.

**Cause.** SQLite stores a query's rows in a temporary table whenever there is a trigger, and asserts that. A patch omits the table so that a function sees the earlier rows. The code for the trigger's `NEW` row then read the key from a `VALUES` list that did not exist.

**Fix.** It copies the key from the query's register. The same lines evaluated a single row's key twice, so a function there wrote twice; now the row and the trigger share one value. No cost.

**Test.** `before_insert_trigger_sees_the_key_of_each_row_beside_a_volatile_call` in the suite `engine`.
