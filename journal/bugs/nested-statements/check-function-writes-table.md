# The function of a `CHECK` corrupted the table that it wrote

**Found by** an independent tester of writes (a model).

**Symptom.** If the function of a `CHECK` or a domain inserted into the checked table, its row was overwritten and its index entries stayed. An `UPDATE` undid the
function's change of its row, but not that of the indexes. A `STABLE` function there saw the statement's own rows.

**Cause.** The authorizer told the engine whether a statement calls a routine, but SQLite resolves a `CHECK` when it loads the schema. So the statement had no snapshot,
no tracker of changed rows and no record as a caller. It also chose its rowid before the checks.

**Fix.** The engine reads the calls from the compiled program, and compiles a write again if only that shows a volatile one. After such a check, an `INSERT` chooses its hidden rowid
again or checks its generated key, and an `UPDATE` fails with `27000` if its row has changed. Every write is recorded as the caller. A refusal would have been simpler, but an
insert with an explicit integer key was already right.

**Cost.** Such a write is compiled twice.

**Tests.** `constraint_calls.sql` in the suite `postgres`, and `a_function_that_writes_the_target_never_corrupts_it` in the suite `engine`.
