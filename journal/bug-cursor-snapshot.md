# A cursor saw commits after its DECLARE

- **Found by:** a review of the documented differences from PostgreSQL (a model).
- **Symptom:** A cursor returned a row that another session had inserted between `DECLARE` and the first `FETCH`.
- **Cause:** A snapshot starts with its first page read, and the query starts at the first fetch, which chooses the
  formats.
- **Fix:** `DECLARE` fixes the snapshot. **Still open:** a write or a lock before the first fetch moves the transaction,
  and with it the cursor, to a newer snapshot. The history is serializable, but PostgreSQL would return the older rows.
- **Not chosen:** Keeping the older rows in a transaction that writes would make it fail with `40001` for rows that its
  client has not seen.
- **Cost:** One more step for each `DECLARE`.
- **Test:** `cursor_sees_no_commit_after_its_declaration` and
  `known_issue_unfetched_cursor_moves_with_the_snapshot_of_its_transaction` in
  `crates/engine/tests/engine/private_pages.rs`.

**The first fix did not hold on a running cluster.** It only marked an existing snapshot as read. The engine's test had one, since it sent
its `Describe` inside the transaction, but a gateway sends that before the delayed `Begin`. The step now opens the snapshot. A portal had
the same bug between its `Bind` and its first `Execute`, and now sends the same step. The tests are
`first_statement_cursor_sees_no_commit_after_its_declaration` and `portal_sees_no_commit_after_its_bind` in `tests/drivers/cursors.rs`.
