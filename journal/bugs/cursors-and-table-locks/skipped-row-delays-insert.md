# A row that a write had skipped delayed a duplicate insert

**Found by** a developer's comparison of schedules with PostgreSQL (a model).

**Symptom.** A write waited for a row that then no longer matched. An insert of that key waited for its transaction, where PostgreSQL gives `23505` at once.

**Cause.** A restarted statement keeps its locks, in the modes of a write. A uniqueness check waits for those.

**Fix.** After such a statement, the locks of keys that it has not written get the modes of a locking clause, as the row has in PostgreSQL.

**Test.** `isolation::skipped_row_delays_no_duplicate_insert`.

**Cost.** One search of the buffer for each write lock of a restarted statement.
