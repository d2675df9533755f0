# A cursor skipped rows in a rolling upgrade

**Found by** an independent tester of upgrades (a model).

**Symptom.** A cursor that moved between fdb380dc and this build had the right number of rows, but some twice and others not at all.

**Cause.** The new writer runs the query again and skips the produced rows. `481-subquery-order.patch` changes the order of some queries.

**Fix.** A started cursor postpones a handoff to an earlier release. One that arrives from there gets `40001` at its next fetch if its plan is one that the patch can affect.

**Rejected.** A digest of the produced rows: fdb380dc sends none. Failing every cursor that arrives, since nearly all keep their order.

**Test.** `cursor_from_another_release_fails_only_if_its_order_may_differ`.

**Cost.** That error, also if an `ORDER BY` would have kept the order. The next release must list its own changes of order in `check_released_row_order`.

**A missed case.** An independent tester of the fleet (a model) moved a cursor over a stored set-returning function, whose own query had such a plan. The check read only the outer plan, and now
also refuses any call of such a function.

**Still open.** A filter that fdb380dc evaluated wrongly continues at the same row number of the right result (`known_issue_cursor_from_the_last_release_repeats_no_row_after_a_wrong_filter`).
That release transfers the query, its snapshot and a count, and nothing about the rows. The test has two cursors with the same wrong construct and the same count, of which only one has passed a row on which
the builds differ. So a check of the text or the plan also refuses the right one. To tell them apart, this build would have to evaluate the skipped rows as fdb380dc did, with its translator, routines and SQLite.

Superseded by [a checksum of the returned rows](../../decisions/engine/cursor-states.md).
