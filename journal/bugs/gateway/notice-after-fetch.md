# A notice of a cursor's function closed the connection

**Found by** an independent tester of regressions (a model).

**Symptom.** A `FETCH` whose `STABLE` function raised a notice got `XX000`, "the writer's reply does not match the request", and lost its transaction. fdb380dc did that only from the second fetch on.

**Cause.** The writer sent the notices of streamed rows after the output that ends their step. The first fetch joined those once cursors with a function were [declared](../cursors-and-table-locks/cursor-starts-at-fetch.md).

**Fix.** Notices precede their rows, and the end of each successful step inserts any others before its last output. A query that starts again discards the notices of the rows that it skips, which it would have repeated.

**Test.** `fetch_sends_the_notice_of_each_row_once_and_before_its_end`.

**Cost.** None.
