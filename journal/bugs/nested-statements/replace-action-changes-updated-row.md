# `UPDATE OR REPLACE` corrupted an index if the replaced row was its parent

**Found by** an independent tester of writes (a model).

**Symptom.** A row took the unique key of its own parent. It was then missing from the index on its foreign key, and deleting it failed with `XX001`.

**Cause.** The parent's `SET NULL` changed the row and that index after the new row had been computed. The update then wrote the old value back, and skipped the index, since it assigned none of its columns.

**Fix.** An update that can replace a parent maintains every index. It already checked every foreign key.

**Cost.** Such an update writes and locks unchanged index entries.

**Test.** `an_action_for_a_replaced_parent_never_corrupts_the_updated_row` in the suite `engine`.
