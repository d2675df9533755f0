# A rebuilt transaction committed other rows than its client had read

- **Found by:** an independent tester of the engine (a model).
- **Symptom:** After a handoff, an `UPDATE ... LIMIT 1` had changed another coupon than the one that its client read
  back, and an order had another id than the client saw. An internal retry with an open cursor did the same without a
  handoff.
- **Cause:** A rebuild at the transaction's own snapshot skipped all queries, on the assumption that the same writes
  give the same pages. Two inputs were not in the log: whether the connection had the statement's template yet, whose
  `LIKE $1` scans an index where the literal scans the table, and whether another session had started a rowid sequence.
- **Fix:** A rebuild compares every query that can have seen a write, so any remaining difference gives `40001`. Both
  inputs are gone, so that a handoff causes no such error: a template with a condition runs from the statement's first
  execution, and the log records whether an insert used a sequence.
- **Not chosen:** Refusing templates for `LIKE` would leave every other difference between the two plans. Copying all
  private pages would put megabytes into each freeze, and cannot cover exclusive transactions.
- **Cost:** A statement with literals in a condition is compiled twice at its first execution on a connection, and no
  longer at its second. A rebuild also runs the cheap queries that follow a write. The log has a new field from cluster
  version 4.
- **Test:** `rebuilt_update_changes_the_row_that_its_client_read`, `rebuilt_insert_keeps_the_id_that_its_client_read`
  and `rebuild_that_writes_other_values_fails_the_transaction` in `crates/engine/tests/engine/replays.rs`. The first
  passed without the fix at first, because a leading space gave its statement another template.
