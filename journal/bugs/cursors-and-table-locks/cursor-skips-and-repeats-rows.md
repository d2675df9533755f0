# A cursor on the clock or on other sessions skipped and repeated rows

Found by an independent tester who checked histories (a model).

**Symptom.** A cursor with `clock_timestamp()` in its condition, or on `pg_stat_activity` or `pg_locks`, lost rows or returned them twice between two fetches.

**Cause.** A cheap query is closed after its first fetch. The next one runs it again and skips the number of rows that it had produced, which were then other rows.

**Fix.** A query records its readings of the clock (`ExternalReads`), and gets them again while it skips rows. One that has read sessions or locks keeps its stream, and
gets `0A000` if it must be opened again all the same.

**Rejected.** Refusing every reopening after a reading of the clock: a locking cursor reopens whenever it meets a changed row, and job queues have such conditions.
A checksum of the skipped rows would refuse a query that only shows the clock.

**Tests.** `reopened_cursors`.

**Cost.** Up to 512 KiB for each statement that reads the clock. Such an unfinished cursor postpones a handoff, because the transfer format has no readings.
