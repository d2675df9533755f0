# A locking loop over a temp table returns deleted rows (open)

**Found by** an independent tester of the fixes (a model).

**Symptom.** A routine's `FOR UPDATE` loop over a temp table gets rows that its body has deleted. PostgreSQL omits them.

**Cause.** A fetch finds the transaction's later writes in its buffer or its page log, and neither has those of the temp database. No fix was attempted.

**Test.** `known_issue_loop_over_a_temp_table_omits_its_deleted_rows`.
