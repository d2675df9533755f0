# A `BEGIN ATOMIC` body silently used other columns, tables and functions

**Found by** an independent tester of schema changes and one of earlier leads (a model).

**Symptom.** After `ADD COLUMN` with a parameter's name, a function deleted every row. A new table, or a renamed or dropped function, sequence or label did the like, also in a parameter's default.

**Cause.** These texts are resolved at each call. Only drops and renames of relations and columns were refused, by a search for the name.

**Fix.** A new routine's text gets the schemas of its names. For each schema change, the resolver lists what the names denote before and after it, and a difference fails the statement.
That also covers the routines of earlier releases. Comparing the generated SQL was rejected, because it changes with indexes and defaults.

**Test.** `definitions_keep_their_objects_through_later_changes`, which crosses 18 definitions with 13 changes, and `tests/postgres/cases/bindings.sql`.

**Cost.** An `ALTER` or `DROP` translates each such routine twice, and a `CREATE` those that contain the new name: with 500 routines,
three runs of `ADD COLUMN` on a busy machine took 144 to 149 ms instead of 5 to 7 ms. Changes that PostgreSQL lets a routine follow, or drops it for, are refused.
