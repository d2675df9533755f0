# The deparser dropped two schemas that a dump needs

**Found by** an independent tester of the fixes (a model).

**Symptom.** In a PostgreSQL copy, a check with `IN` compared `citext` by case. A default with an application's own `uuid_generate_v4()` called the built-in one.

**Cause.** The parser removes the schema of an operator before `ANY`, and the deparser that of an extension's function.

**Fix.** Such an expression is shown as its source.

**Tests.** `generated_dumps.rs`, `dumped_definition_keeps_each_of_several_namesakes`.

**Cost.** Its text lacks PostgreSQL's implicit casts.
