# A write beside an unfetched locking cursor got XX000

**Found by** a developer (a model), with a generated test.

**Symptom.** A session with a temp table opened a locking cursor, another session committed, and the first one's write failed with an unexpected read.

**Cause.** The write first reads such cursors to their ends. A stream that had not started held no read, so its view had been closed.

**Fix.** That stream is opened again.

**Test.** `session_with_a_temp_table_writes_beside_a_locking_cursor`.

**Cost.** None.
