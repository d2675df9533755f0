# A restarted statement called `setval` again with another argument

**Found by** an independent tester of the engine (a model).

**Symptom.** A routine called `setval(s, max(id))` and waited for a row. Its next attempt moved the sequence back over values that others had taken. `setval(s, last_value + 100)` before a schema change added 200.

**Cause.** An attempt skipped an assignment only if it had the same value as the undone one's.

**Fix.** Until it repeats the assignment, an attempt reads the `last_value` from before it. With another argument, it does not go below a value that has been given since.

**Rejected.** Skipping every repeated call. A caller that has computed a higher range would then use values that the sequence gives again.

**Cost.** None.

**Tests.** `restarted_setval_with_another_argument_gives_no_value_twice` and `restarted_setval_adds_to_the_last_value_once`.
