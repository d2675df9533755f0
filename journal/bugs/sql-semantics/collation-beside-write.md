# `COLLATE NOCASE` was lost in a `WITH` that has a write

**Found by** an independent tester of queries (a model).

**Symptom.** `WITH w AS (INSERT ... RETURNING name) SELECT ... WHERE name = 'a'` missed `A`.

**Cause.** Each such common table runs separately, and is read from a row source without collations.

**Fix.** A query's column records `NOCASE` and `RTRIM`, and the reader applies them.

**Cost.** A column that is read through a view still loses them there.

**Test.** `common_table_beside_a_write_keeps_its_collations`.
