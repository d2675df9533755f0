# `pg_dump` failed for a table whose name starts with a non-ASCII letter

**Found by** an independent tester of SQL (a model).

**Symptom.** One table `änderungen` made the dump of its whole database fail with `22P02`.

**Cause.** `pg_dump` tests `typname[0] = '_'` for each type. That subscript is a `"char"`, which holds only ASCII here.

**Fix.** An equality compares the first character without that cast. Any other use of such a byte still gets the error.

**Rejected.** Storing a high byte in a `"char"`: as a character it would have the wrong text, and as its octal escape the wrong order.

**Test.** `restored_dump_of_an_import_has_the_same_results_or_lacks_the_view` has such a table.

**Cost.** None.
