# `ADD COLUMN` gave a trigger in SQLite's syntax other labels and functions

**Found by** an independent tester of the core (a model).

**Symptom.** After a label's or function's name had passed to another, the next change of one of the trigger's tables made it delete other rows.

**Cause.** Such a change translates the trigger's source again, which followed only the renames of tables and columns.

**Fix.** That translation sees only the routines that the trigger calls, and `RENAME VALUE` updates the source.

**Test.** `trigger_keeps_its_labels_and_functions_when_it_is_translated_again`.

**Cost.** Renaming a function that such a trigger calls is refused.
