# A `REPEATABLE READ` routine failed after a change of a definition that it did not use

Found by an independent tester of the fixes (a model). No release has it.

**Symptom.** After another session's `ALTER TABLE` or `DROP TABLE`, any volatile function or write with a trigger got `40001`.

**Cause.** [An earlier fix](../replay-and-locks/repeatable-read-old-definitions.md) took a routine for a use of every existing definition.

**Fix.** It uses those that the statement reaches through the words of definitions, through all types, and through the actions of foreign keys. Dynamic SQL, and a session with temp objects, still reach all.
A body is stored as JSON, so a name after a line break had not been a word of its own.

**Tests.** `outdated_definitions::routine_does_not_conflict_with_a_change_of_an_unused_definition` and `routine_conflicts_with_a_change_that_it_reaches_indirectly`.

**Cost.** A column or variable with the name of a changed table counts as its use.
