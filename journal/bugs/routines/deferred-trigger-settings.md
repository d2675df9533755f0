# A deferred trigger ran with the settings of a function that had returned

**Found by** an independent tester of clients (a model).

**Symptom.** A function with `SET search_path` wrote a row. At `COMMIT`, the row's deferred trigger used that path, and wrote to another schema's table.

**Cause.** A commit carries no settings, so each event stores those that are current when it is queued.

**Fix.** The runner keeps a stack of the settings that `SET` clauses have replaced. An event stores the first, which are the client's.

**Cost.** None.

**Test.** The third case of `tests/postgres/cases/routine_state.sql`.
