# A locking loop got 0A000 when memory was short

**Found by** an independent tester of the fixes (a model).

**Symptom.** A loop that updated each of its 60,000 rows under a small memory limit was told that it had rewritten its table.

**Cause.** The log of page writes records only the table once memory is refused, and dropped that error.

**Fix.** The fetch that needs the missing keys gets the refusal, `53200`.

**Test.** `locking_cursor_reports_the_limit_that_stopped_the_log_of_its_table`.

**Cost.** None. The loop still needs more memory than in fdb380dc, which logged no keys.
