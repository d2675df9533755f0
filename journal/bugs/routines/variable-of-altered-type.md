# A variable kept the fields that its row type had lost

**Found by** an independent tester of clients (a model), with PostgreSQL's regression tests.

**Symptom.** After a routine changed a field from `bytea` to `text`, an earlier value was stored without its `\x`. After it dropped a field, `INSERT ... SELECT (r).*` stored that field's value in the next column.

**Cause.** A variable keeps the fields of its declaration, but its value names only the type, whose current fields a statement then read by position.

**Fix.** When such a value leaves its variable, it is compared with the type. Dropped fields are omitted, renamed and added ones need nothing, and any other change gets `0A000`. A row inside an array or a field has no names to match, so it gets `0A000` unless its fields still have their types and positions.

**Cost.** A lookup in the cache of types for each use of a whole row variable. After a schema change, the running routines decode the nested rows of each variable that they use.

**Test.** `tests/postgres/cases/routine_variables.sql`.
