# A sort of small rows slept for a light neighbour

**Found by** an independent tester of tenant isolation (a model).

**Symptom.** Beside a database with one trivial query every 20 ms, a sort took 27 s instead of 1 s.

**Cause.** The sorter's buffer counted as a large value, and sorting it could not yield. Each such stretch was charged to the stall budget.

**Fix.** The sorter yields between comparisons, and its buffer is no value. A large value among its rows has its own allocation, which still counts.

**Cost.** One call for each comparison. In return, a statement with a sorter no longer reads the clock after almost every instruction.

**Tests.** `sort_of_small_rows_does_not_sleep_for_a_neighbour` and `sort_yields_between_its_comparisons`.
