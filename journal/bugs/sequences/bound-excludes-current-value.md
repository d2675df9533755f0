# A sequence accepted a bound that excluded its value

**Found by** an independent tester (a model).

**Symptom.** `ALTER SEQUENCE ... MINVALUE` or `MAXVALUE` succeeded. Then inserts failed or values repeated.

**Cause.** Only a change of the increment compared the counter with the bounds.

**Fix.** A narrower bound without `RESTART` runs the same comparison.

**Cost.** Such a statement gets `22023`, as in PostgreSQL.

**Tests.** `sequence_refuses_a_bound_that_excludes_its_value`, `narrower_bound_is_checked_for_each_kind_of_sequence`.
