# `f = 0 AND f::text = '-0'` missed its row

**Found by** an independent tester of queries (a model).

**Symptom.** The query returned nothing for a stored -0.

**Cause.** SQLite replaced the column with the constant in the other condition.

**Fix.** `484-negative-zero.patch` does that for a float only inside comparisons.

**Cost.** None measured.

**Test.** `tests/postgres/cases/rare_writes.sql`.
