# A locking loop in a transaction skipped rows

**Found by** an independent tester of the fixes (a model).

**Symptom.** Inside a transaction, a `DO` block looped over a join `FOR UPDATE` and updated the joined row. It added 10 to a balance, where PostgreSQL and fdb380dc add 60.

**Cause.** The fix that locks a loop's rows at their fetch took every block and procedure for one that fetches single rows. PostgreSQL does that only where the routine could commit.

**Fix.** A loop fetches batches in a transaction block, and under a function.

**Cost.** None.

**Test.** `loop_that_could_not_commit_keeps_the_rows_of_its_batch`. `loop_omits_the_rows_that_its_body_has_written` had expected the wrong result after `BEGIN`, and now runs outside a block.
