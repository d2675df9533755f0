# A `void` parameter shifted the arguments of a call

**Found by** an independent tester of clients (a model).

**Symptom.** With `{? = call create_account(?)}`, pgJDBC stored NULL as the name, and the name as the role. Other calls with an output failed with `42883`.

**Cause.** pgJDBC passes a parameter of the type `void` for each output. PostgreSQL removes it from the arguments.

**Fix.** The resolver removes it too. A first version also did so in `CALL`, where PostgreSQL gives it the type of the output instead. No cost.

**Test.** `call_arguments.sql` in the suite `postgres`.
