# Statement totals and the status page hid what was slow

Models found these in 92af5969.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| A slow statement among 300 other texts was never listed | Eviction went by total time, which is 0 until a call ends | Running statements are evicted last | `running_statement_is_listed_and_outlasts_the_finished_ones` |
| A query of 30 s did not appear | Only ended calls counted | A listing adds the calls that have run for a second | The same, and the page's test of its charts |
| A statement that got `40001` or `53100` was `<invalid statement>` | Those codes were not among the errors of execution | Classes `40` and `53`, and the codes of a lost writer, are | `statement_totals_name_a_refused_write_and_have_one_row_for_long_inserts` |
| 200 inserts of 100 rows made 24 rows | The text was cut at 1,024 bytes, after a varying number of rows | Only the first row of `VALUES` remains | The same |
| A restore or an undeletion emptied the handoffs and the statements | The successor has a new id | It inherits the handoffs, and the listing includes its predecessors' ids | `events_handoffs_and_statements_outlast_a_restore` |
| A wrong token showed the previous rows while the controller was paused | Only a 401 hid them | They are hidden until a controller accepts the token | `status_page.test.js` |
| A node that was down had no warning, and a reload lost the search | Neither was built | A banner, and the search in the address | The same |
