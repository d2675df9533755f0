# A volatile function missed its statement's earlier writes

- **Symptom:** `DELETE FROM t WHERE has_duplicate(id)` deleted every copy, where PostgreSQL keeps one. The new values of `UPDATE ... FROM` had the same fault.
  In a temp table or an exclusive transaction, a stable function had the opposite one: it saw those writes.
- **Cause:** SQLite tests all rows before its first write. Only a write buffer can hide a write from a later read.
- **Fix:** The conditions without a side effect store the candidate rows, and patch 460 then runs the rest of the statement once for each.
  Without a buffer, a subquery or a stable function that would read the target between two writes gets `0A000`. An `INSERT` with a stable call computes its rows first.
- **Rejected:** Running the whole search as a coroutine needs a buffer, which a migration lacks. Computing the subqueries with the candidates would
  fail on rows that the volatile condition rejects, as in `SET n = parse(text) WHERE is_valid(text)`.
- **Also found:** `DROP FUNCTION ... CASCADE` failed if it dropped a default and a trigger of one table.
- **Test:** `tests/postgres/cases/volatile_changes.sql`, and `volatile_condition_sees_no_write_of_an_undone_attempt`.
