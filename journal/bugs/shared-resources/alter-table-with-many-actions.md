# An `ALTER TABLE` with hundreds of actions stalled other databases

**Found by** an independent tester of tenant isolation (a model).

**Symptom.** A change of 700 columns' types in a table with 990 checks kept the thread for over 5 s, in spite of `statement_timeout`.

**Cause.** Each action visits the whole definition without a yield. The hook for that, `SchemaSource::record_work`, did not even reach the scheduler from a connection.

**Fix.** Each action reports the definition's size as work, so the translation yields and can be interrupted. On a background thread, it ends once its statement has.

**First attempt.** Translating an `ALTER` with many commas on another thread ended the stall too, but not inside a routine, and a canceled translation ran on.

**Cost.** The statement still takes time in proportion to actions times columns.

**Test.** `translation_of_alter_table_yields_after_each_action` counts the yields.
