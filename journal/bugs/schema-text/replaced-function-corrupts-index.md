# Replacing a function left an index on a virtual column with old entries

**Found by** an independent tester of storage (a model).

**Symptom.** A search through the index missed a row, and `integrity_check` reported it.

**Cause.** Only calls in an index's own text were looked for. A virtual column, another function and a change of `STRICT` hid the dependency.

**Fix.** Creating, replacing or renaming a function rebuilds each index that may reach it. Callers are found by name, so a refusal would also hit unrelated
functions. A concurrent build restarts after any schema change if a virtual column of its table has a call.

**Test.** `index_follows_each_change_of_a_function_that_it_reaches`.

**Cost.** Such a change takes as long as `REINDEX`.
