# A locking cursor returns a row that its transaction has deleted (open)

- **Found by:** an independent tester of clients (a model).
- **Symptom:** After `DECLARE ... FOR UPDATE` and a `DELETE` in one transaction, the fetch returns the deleted row. PostgreSQL 15 skips it.
- **Cause:** A write first buffers the encoded rows of each open cursor, so that none sees it. PostgreSQL locks each row at its fetch, and drops one
  that is gone.
- **Why it is open:** The manual promises that a cursor returns the rows as of its `DECLARE` and sees no later write, so no result satisfies both that
  promise and PostgreSQL's behavior. Following PostgreSQL would also need the rowids of each buffered row, which a clause on a view lacks.
  No fix was attempted.
- **Test:** `known_issue_locking_cursor_skips_a_row_that_its_transaction_deletes` in `tests/drivers/locking_cursors.rs`.
