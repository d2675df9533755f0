# A `STABLE` function in a rechecked row sees later commits

**Found by** an independent tester of the fixes (a model). fdb380dc has it too.

**Symptom.** Under `READ COMMITTED`, a `FOR UPDATE` cursor selects a row again that another transaction has changed. Its `STABLE` function then sees the commits since the `DECLARE`, but only in that row.

**Cause.** The recheck runs at the head, to read the row's newest version, and a connection has one snapshot. PostgreSQL substitutes only the locked row.

**No fix was attempted.** The function's statements would need a second connection at the cursor's snapshot.

**Test.** `known_issue_stable_function_in_a_rechecked_row_has_the_snapshot_of_its_cursor`.

**Later.** The open wrong answer is now [an error](guards-for-late-and-early-cursors.md).
