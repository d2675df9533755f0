# A `DELETE` removed a row whose key differed only in case

**Found by** an independent tester of the SQL fixes (a model), before a release.

**Cause.** A deletion with [an early check](restrict-after-cascade.md) selects its rows' keys first. For a `WITHOUT ROWID` table it compared them under
the column's collation, although the key may declare a stricter one.

**Fix.** A key that declares a collation is compared by its bytes.

**Test.** `a_checked_deletion_tells_rows_apart_as_their_key_does` in the suite `sql`.
