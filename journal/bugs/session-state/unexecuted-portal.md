# A portal that was not executed at once differed from PostgreSQL

**Found by** an independent tester of data (a model).

**Symptom.** A pipeline with a `Bind` of an invalid integer committed. An unnamed portal saw a `DELETE` that followed its
`Bind`.

**Cause.** Values reached the writer only with `Execute`, and only named portals were opened before a write.

**Fix.** If another message than its `Describe` or `Execute` follows a `Bind`, the writer decodes the values. The unnamed
portal is opened like the others.
A first attempt reported the error after `BindComplete`, where tokio-postgres no longer looks for one.

**Cost.** A driver's cursor with parameters takes one more request to open.

**Tests.** `invalid_value_of_an_unexecuted_portal_fails_its_pipeline`, `values_of_a_portal_are_checked_before_its_execution`
and `unnamed_portal_runs_before_a_later_write`.
