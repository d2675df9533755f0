# A definition of deaca46 took a legacy boolean stored as text for false

**Found by** an independent tester of the SQL fixes (a model).

**Symptom.** With a bare `WHERE is_active`, a view missed a row, a trigger did not fire, and a unique index accepted a duplicate.

**Cause.** The search for definitions that compare other forms required an operator.

**Fix.** A bare condition counts too, so these objects fail with `0A000` until they are created again.

**Tests.** `an_earlier_releases_condition_cannot_be_a_boolean_in_another_form`, in the suite `sql`.
