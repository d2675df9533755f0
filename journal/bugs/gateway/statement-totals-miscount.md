# Statement totals omitted or miscounted statements, and could show values

**Found by** an independent tester of earlier leads (a model).

**Symptom.** A statement whose client disconnected was not listed. A `COPY FROM` had a call for each batch and almost no rows, and a cursor lacked the rows of its partial fetches. `SELECT 'x'::int, "value"` showed the quoted word.

**Cause.** Only a reply ended a request's count, and each step counted as a call. Any execution error passed for proof that all names exist, although it can precede their resolution.

**Fix.** The end of a session counts its request. A `COPY` and a declared query count once, and a suspended step has the rows of its limit. Until a statement has succeeded once, each name in the position of a value appears as `?`.

**Cost.** A statement that has only failed or been interrupted is listed without most of its column names.

**Remaining.** A word in the position of a table, function or alias is still shown, also if misplaced quotes have put it there and the statement is interrupted before it is parsed.

**Tests.** `tests/main_job/statement_totals.rs`.
