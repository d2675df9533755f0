# An action changed the wrong rows of a child named `old`

**Found by** an independent tester of schema changes (a model).

**Symptom.** A cascade deleted the children of other parents, and left its own as orphans. A child named `new` got its own id from `ON UPDATE CASCADE`.

**Cause.** SQLite compiles an action as a trigger that refers to `old.key` and `new.key`. The child's name hides those rows.

**Fix.** The action gives the child an alias. No cost.

**Test.** `child_can_have_the_name_of_a_triggers_row` in the suite `engine`.
