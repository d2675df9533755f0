# A trigger could not write the child of a legacy key in another form

**Found by** the author of [the same fix for statements](legacy-form-regressions.md) (a model).

**Symptom.** With a parent stored as `2024-05-06`, a trigger's insert of that timestamp failed with `23503`.

**Cause.** SQLite matches a key by its form, and the trigger wrote the stored one.

**Failed attempt.** With the lookup in its stored text, the trigger failed once the parent was dropped.

**Fix.** From cluster version 6 the text calls a function with the child's column, which finds the key and the parent when it runs. An export omits the call.

**Cost.** One more search for each such row, and a scan of the parent if the stored form is missing. A trigger that is stored already gets the call when it is created again.

**Tests.** `a_trigger_writes_the_form_of_the_parent` and `trigger_writes_the_form_of_a_parent_that_its_transaction_sees`.
