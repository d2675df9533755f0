# A legacy check accepted equal values

**Found by** an independent tester of the SQL fixes (a model).

**Symptom.** `CHECK (a < b)` passed when `a` referenced a timestamp stored as a date.

**Cause.** The statement wrote the parent's form, and the check compares text.

**Fix.** A date or time column with a legacy check gets the stored form. Such a child of a parent in another form is refused, as in deaca46.

**Tests.** `a_parents_form_cannot_defeat_a_legacy_check`, in the suite `sql`.
