# A routine missed the commit of a lock's previous holder

Found by an independent tester of the fixes (a model).

**Symptom.** Under `READ COMMITTED`, a slow statement locked a room with `FOR UPDATE` or through a foreign key. Its function or trigger did not see the booking of the lock's previous holder, and added a second.

**Cause.** Only the lock of a write made a statement with a pinned snapshot start again.

**Fix.** Every row lock does so, for an earlier holder whose mode conflicts with it.

**Test.** `routine_snapshots::statement_after_a_write_sees_the_previous_holder_of_its_lock`. It had passed without any lock, because a routine that reads a changed table after a sleep
repeats anyway. Its routine now reads an unchanged table, and it also lists the locks that must cause no repetition.

**Cost.** More such statements run twice.
