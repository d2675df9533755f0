# `DROP INDEX` leaked pages of a file with reserved bytes

**Found by** an independent tester of the operator's tools (a model).

**Symptom.** After the import of a file that reserves bytes in each page, dropping a large index with entries of about 1,000 bytes
left pages that `PRAGMA integrity_check` reported as never used, until a `VACUUM`.

**Cause.** The drop skips each leaf that has no overflow pages. The scan that finds those leaves assumed 4,096 usable bytes, and
with fewer, a shorter entry overflows.

**Fix.** The scan uses the limit of the smallest usable size.

**Test.** `drop_frees_the_overflow_pages_of_a_file_with_reserved_bytes` in the suite `engine`. Its first version passed without the
fix, because its table was too small for the scan.

**Cost.** In any database, the drop now also reads the leaves with an entry of 938 to 1,002 bytes while it excludes commits.
