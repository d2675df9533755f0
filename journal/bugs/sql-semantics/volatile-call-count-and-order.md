# Volatile calls ran for other rows, and in another order, than in PostgreSQL

- **Symptom:** `SELECT id FROM (SELECT id, f(id) FROM t) s WHERE id = 2` called `f` for every row. So did a common table under `LIMIT`,
  `DISTINCT ON`, and a scalar subquery in a sorted query. `INSERT INTO t VALUES (f(5), f(6))` called `f(6)` first.
- **Cause:** A volatile subquery gets an `OFFSET`, so that SQLite copies none of its expressions, and that also keeps all conditions out.
  SQLite completes a materialized table before its first row, computes a select list before the sort, and computes a rowid last in
  an `INSERT` and first in an `UPDATE`. The translation of about 20 operators swaps their operands.
- **Fix:** Only statements with a side effect change.
  - `resolve/filter_pushdown.rs` pushes conditions down by PostgreSQL's rules. Tenure does not know which functions are strict, so
    below an outer join it pushes `condition OR (condition on a row of NULLs)`, which is valid for any condition.
  - `resolve/lazy_tables.rs` turns a common table with one scan into a coroutine, or gives it its readers' constant limit.
  - `resolve/late_calls.rs` also moves subqueries, sequence calls and the outputs of `DISTINCT ON` past the sort. PostgreSQL postpones
    a subquery only for its cost, and so only under a `LIMIT`, and postpones nothing past a `DISTINCT ON` without `ORDER BY`.
  - `450-call-order.patch` computes the rowid in its column's position, and lets an operator bind its operands in order.
- **Not matched:** PostgreSQL shares a partly computed common table among several scans. SQLite has no such table.
- **Test:** `tests/postgres/cases/volatile_calls.sql` compares the calls of each statement with PostgreSQL's.
