# A write to a view was acknowledged and stored nothing

**Found by** an independent tester of schema changes (a model).

**Symptom.** With `RETURNING`, a write succeeded on a view that had only a trigger for another operation.

**Cause.** SQLite refuses the write if the list of triggers is empty or has only that of `RETURNING`. The list includes those of every operation.

**Fix.** The patch `405-view-writes` empties the list unless an `INSTEAD OF` trigger fires. A check in the translator would have to repeat SQLite's rules for `UPDATE OF` and temp triggers.

**Test.** `write_succeeds_only_with_an_instead_of_trigger_for_its_operation`.

**Cost.** None.
