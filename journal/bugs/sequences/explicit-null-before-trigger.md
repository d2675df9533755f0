# A trigger never saw an explicit NULL in a serial key

**Found by** an independent tester of schema changes (a model).

**Symptom.** With any `BEFORE INSERT` function, NULL got the sequence's next id. So `IF NEW.id IS NULL` never assigned one, and no row failed with `23502`.

**Cause.** The translator writes `DEFAULT` as NULL, and omits its check of the client's own NULL if a function could replace it. SQLite could not tell the two apart.

**Fix.** The client's NULL is written as a blob, which a patch passes to the functions as NULL. Marking `DEFAULT` instead would have changed the meaning of stored triggers.

**Left.** A trigger in SQLite's syntax that was stored earlier still generates an id for its own NULL.

**Test.** `before_insert_function_sees_an_explicit_null_in_a_generated_key` in the suite `engine`.
