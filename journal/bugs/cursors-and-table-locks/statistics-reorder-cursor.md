# A cursor repeated rows after the statistics were cleared

**Found by** an independent tester who followed up leads (a model).

**Symptom.** After `DELETE FROM sqlite_stat1` or its `DROP`, a cursor without `ORDER BY` had 90 distinct rows of 100 if it was opened again.

**Cause.** Open connections kept the old statistics, so two connections chose different indexes for one snapshot.

**Fix.** A write to a statistics table is a schema change, after which every connection loads them again.

**Test.** `cursor_keeps_its_order_after_a_change_of_statistics`.

**Cost.** Such a write makes its transaction exclusive. One in a trigger in SQLite's syntax is not noticed (`known_issue_cursor_keeps_its_order_after_a_trigger_changes_statistics`).
