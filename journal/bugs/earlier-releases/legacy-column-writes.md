# A write stored a float in a legacy JSON or integer column

**Found by** an independent tester of data (a model).

**Cause.** `json` has numeric affinity, a legacy view's integer arithmetic overflows into floats, and a legacy column has no check of its type.

**Fix.** The translated write fails with `22003` if the number would change.

**Test.** `a_legacy_column_refuses_a_number_that_it_would_change` in the suite `sql`.
