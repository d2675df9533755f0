# A row with several violations named another constraint

**Found by** an independent tester of queries (a model).

**Symptom.** A repeated `INSERT` reported the newest unique index instead of the primary key, and the first declared check instead of the first by name.

**Cause.** SQLite prepends each index to its table's list, and tests checks in the order of the text.

**Fix.** `482-constraint-order.patch` reverses the indexes while every key only aborts, and sorts the checks. It reaches stored tables too.

**Rejected.** Reversing the list itself, which the planner and SQLite's conflict clauses also read.

**Cost.** A sort for each compiled write. An integer primary key is still tested first, even if it was added last.

**Test.** `crates/engine/tests/engine/violation_reports.rs`.
