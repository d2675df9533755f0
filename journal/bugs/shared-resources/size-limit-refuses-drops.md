# Above its size limit, a database could not drop a column or a key

**Found by** an independent tester (a model), in 92af5969.

**Symptom.** `DROP COLUMN` and `DROP CONSTRAINT` got `53100`, although they only remove data.

**Cause.** The limit allowed 256 transient pages and no final growth. Dropping a key copies its table, and dropping a column rewrites rows in place and records the column's number.

**Fix.** An `ALTER TABLE` that only drops may use as many transient pages as the database has, and its own growth is exempt up to 256 pages. The transaction's other statements get none of that.

**Rejected.** Exempting the whole request, as for a commit that only deletes. A migration runs in a transaction, whose other statements could then grow the database without a bound.

**Test.** `columns_and_keys_are_dropped_above_the_size_limit`.
