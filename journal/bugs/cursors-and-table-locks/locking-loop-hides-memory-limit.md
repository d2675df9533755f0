# A locking loop got 0A000 when memory was short

**Found by** an independent tester of the fixes (a model).

**Symptom.** A loop that updated each of its 60,000 rows under a small memory limit was told that it had rewritten its table.

**Cause.** The log of page writes records only the table once memory is refused, and dropped that error.

**Fix.** The fetch that needs the missing keys gets the refusal, `53200`.

**Test.** `locking_cursor_reports_the_limit_that_stopped_the_log_of_its_table`.

**The memory itself.** At `--memory-limit 128`, the loop failed from 40,000 rows on, and in fdb380dc from 120,000. The log took 160 bytes for each write, beside the row locks of an earlier, buffered attempt.
It now gets only the rows that an open cursor has yet to check, so a loop that writes its current row needs none (`locking_loop_needs_no_log_of_the_rows_that_it_has_passed`).

**Cost.** A hash of each key of the cursor, from the first page write on.
