# A locking cursor with a volatile call returned rows from after its `DECLARE`

**Found by** a tester (a model). 92af5969 has it.

**Symptom.** Under `READ COMMITTED`, the first fetch returned a row that was inserted after the `DECLARE`.

**Cause.** The query starts at its first fetch, and needs the newest rows for its locks. So it kept no snapshot to compare its reads with.

**Fix.** It keeps that snapshot only for the comparison, and gets `40001` if a commit since then has changed what it reads.

**Test.** `locking_cursor_with_a_volatile_call_returns_no_row_from_after_its_declaration`.
