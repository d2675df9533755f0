# A new foreign key cascaded another form past a view

**Found by** a developer (a model), while fixing [stale scan results](../replay-and-locks/stale-scan-result.md).

**Symptom.** A view missed a row after a legacy trigger changed the parent's form under an `ON UPDATE CASCADE` key that was newer than the view.

**Cause.** The view was translated while nothing could write another form into the legacy column.

**Fix.** Adding such a key fails with `0A000` while a legacy trigger may update the parent. This also refuses some harmless keys.

**Tests.** `a_new_foreign_key_cannot_cascade_a_form_that_a_view_would_miss`, in the suite `sql`.
