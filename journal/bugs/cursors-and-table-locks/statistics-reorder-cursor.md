# A cursor repeated rows after the statistics were cleared

**Found by** an independent tester who followed up leads (a model).

**Symptom.** After `DELETE FROM sqlite_stat1` or its `DROP`, a cursor without `ORDER BY` had 90 distinct rows of 100 if it was opened again.

**Cause.** Open connections kept the old statistics, so two connections chose different indexes for one snapshot.

**Fix.** A write to a statistics table is a schema change, after which every connection loads them again.

The first fix looked only at the target of a client's statement. The authorizer now also reports such a write in a trigger. After one in a routine, the reload waits for the end
of the running writes, like an `ANALYZE`.

**Tests.** `cursor_keeps_its_order_after_a_change_of_statistics`, `cursor_keeps_its_order_after_a_trigger_changes_statistics`.

**Cost.** Such a write makes its transaction exclusive, and so does any statement that can fire such a trigger.
