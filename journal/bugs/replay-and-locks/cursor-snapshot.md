# A cursor saw commits after its DECLARE

- **Found by:** a review of the documented differences from PostgreSQL (a model).
- **Symptom:** A cursor returned a row that another session had inserted between `DECLARE` and the first `FETCH`.
- **Cause:** A snapshot starts with its first page read, and the query starts at the first fetch, which chooses the
  formats.
- **Fix:** `DECLARE` fixes the snapshot.
- **Second cause:** A write or a lock moves the transaction, and with it the unread rows of its cursors, to a newer snapshot.
- **Second fix:** `DECLARE` also opens and closes the query, which puts it in the log. Before the snapshot moves, a replay hashes its
  result in parts, and each later replay compares them. A fetch that reaches a changed part gets `40001`. Under `SKIP LOCKED`, the
  first fetch uses the rows that `DECLARE` has locked.
- **Not chosen:** Returning the older rows would show the transaction two states. One digest of the whole result would fail a
  client that never reaches the changed row. Keeping the query open would fix its formats before the first fetch chooses them.
- **Cost:** Two more steps for each `DECLARE`. If others have committed, the first write replays the transaction, and each replay
  runs the whole query of each open cursor once more. Some serializable transactions that used to commit must now retry.
  A cursor takes its locks at `DECLARE`, where PostgreSQL takes them as it fetches. Waiting for them there blocked a program that declares a
  cursor and then ends the holder's transaction, so a `DECLARE` on locked rows now leaves them to its first fetch (`tests/drivers/locking_cursors.rs`).
  That fetch sees later inserts. Failing it would give `40001` to a transaction that starts with a locking clause.
- **Test:** `cursor_sees_no_commit_after_its_declaration` and the tests after it in `crates/engine/tests/engine/private_pages.rs`.
  `write_or_lock_does_not_show_a_cursor_later_commits` and `skip_locked_cursor_sees_no_insert_after_its_declaration` in
  `tests/drivers/cursors.rs`.

**The first fix did not hold on a running cluster.** It only marked an existing snapshot as read. The engine's test had one, since it sent
its `Describe` inside the transaction, but a gateway sends that before the delayed `Begin`. The step now opens the snapshot. A portal had
the same bug between its `Bind` and its first `Execute`, and now sends the same step. The tests are
`first_statement_cursor_sees_no_commit_after_its_declaration` and `portal_sees_no_commit_after_its_bind` in `tests/drivers/cursors.rs`.

**A cursor on locked rows cannot hide later inserts** without breaking another promise (`known_issue_cursor_on_locked_rows_sees_no_later_insert`).
Let the holder of row 1 update it, insert row 2 and commit, all after the `DECLARE` was sent. These are all the possible outcomes:

| Outcome | What it breaks |
| --- | --- |
| The fetch returns the old row 1 | `FOR UPDATE` returns a row that is not current, and a write to it gets `40001` |
| It returns only the new row 1, as PostgreSQL 15 does under `READ COMMITTED` | Serializability: it shows half of a commit |
| It fails with `40001`, as PostgreSQL 15 does under `SERIALIZABLE` | A transaction that starts with a locking clause waits instead of failing |
| The holder's commit waits for the cursor, or fails | The fetch waits for the holder, so each such pair deadlocks |
| `DECLARE` waits for the holder | A program that ends the holder's transaction after `DECLARE` hangs. This was built and undone, as described above |
| It returns both new rows | The cursor's snapshot is that of its first fetch |

Only the last is serializable and neither fails nor hangs a correct program. A transaction that waits for another lock before its first fetch
releases its declaration's locks, since they would close cycles that PostgreSQL lacks, and is then in the same position.

**`DECLARE ... FOR UPDATE` waits for an exclusive transaction,** which it did not in the last release. That is a necessary cost of the fix: such a
holder can change any row, so by the table above a `DECLARE` that did not wait would show its commit. Unlike a wait for a row, this one has a
counterpart in PostgreSQL 15, whose `DECLARE ... FOR UPDATE` waits behind `LOCK TABLE ... IN EXCLUSIVE MODE` while a plain one does not.
The wait obeys `lock_timeout` (`declaration_waits_for_an_exclusive_transaction`).
