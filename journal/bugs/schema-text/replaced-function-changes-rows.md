# After a function was replaced, updates changed generated values and skipped checks

**Found by** an independent tester of schema changes (a model).

**Symptom.** An `UPDATE` of another column overwrote a stored generated value, and succeeded on a row that violated its check.

**Cause.** SQLite computes every generated column in each `UPDATE` and rebuild, and skips a check whose columns are unchanged.

**Fix.** A change of a function, or of one that it may call, fails if a stored value differs from the new result. Refusing every such change was rejected, because
migrations run on empty tables too. It appends a space to the table's text, so that it waits for the open writers first. The patch `406-checks-with-calls` tests each check with a call, which also reaches stored tables.

**Test.** `tests/postgres/cases/bindings.sql`.

**Cost.** The change scans those tables, and an `UPDATE` calls the function of each check.
