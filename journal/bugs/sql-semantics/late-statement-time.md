# `now()` was the time of its first evaluation

**Found by** an independent tester of queries (a model).

**Symptom.** `SELECT count(*), now()` had a time after its scan. A reader that continued from that time missed the rows that were inserted meanwhile.

**Cause.** Outside a transaction block, a step read the clock on first use.

**Fix.** It reads the clock when it starts, which costs one such read for each step. Short statements that run as a batch still read it on first use.

**Test.** `times.sql` in the suite `postgres`.
