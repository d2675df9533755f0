# A function in the end of an index range left the cursor without its page

**Found by** a developer (a model), when the generated exception blocks ran with SQLite's assertions.

**Symptom.** `WHERE rank BETWEEN 1 AND f()` failed an assertion if `f` caught an error. Without assertions, a function there that wrote the index made SQLite read a page that the cursor had released.

**Cause.** SQLite seeks the start of the range, computes its end, and compares the cursor's entry without restoring the cursor.

**Fix.** The comparison restores it. That costs one test for each entry.

**Tests.** `buffered_blocks_match` in the suite `postgres` under `scripts/check-assertions`, and `reads_after_nested_writes_are_the_same_in_every_write_mode` in the suite `engine`.
