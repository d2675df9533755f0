# A view's column was computed for a row that a volatile condition rejects

**Found by** an independent tester of the fixes (a model). No release had it.

**Symptom.** `SELECT f(n) FROM parsed WHERE is_number(s)` failed with `22P02` for a row that is no number, where the view casts `s` to `n`.
A subquery behind an `OR` in such a condition failed likewise.

**Cause.** [An earlier fix](condition-before-late-calls.md) moved the condition to an outer query. The inner one then computed the view's columns, and those subqueries, for every row.

**Fix.** The condition stays in the inner query if the source is a view, a common table or a subquery with a computed column, or if it or an output has a subquery or a row without a volatile call.

**Cost.** In those queries the condition then ran for all rows before the first output, until the inner query was [streamed](condition-before-late-calls.md).

**Test.** The last case of `tests/postgres/cases/rare_writes.sql`.
