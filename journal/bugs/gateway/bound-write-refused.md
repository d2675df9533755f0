# A bound write was refused after a change of search_path

**Found by** a developer (a model).

**Symptom.** A write got `0A000` if `search_path` changed between its `Bind` and its `Execute`.

**Cause.** The refusal dates from when the writer had one path for a statement's names and its routines. It has had both since [a later fix](routine-with-path-of-declare.md).

**Fix.** `INSERT`, `UPDATE` and `DELETE` get the path of their `Bind`, like a query.

**Test.** `bound_write_runs_after_a_change_of_search_path`.

**Cost.** None.
