# A write inside `WITH` missed the rows that an earlier part's function had changed

**Found by** an independent tester of writes (a model), as a lead: without a write buffer, a `DELETE` succeeded where PostgreSQL gives `27000`. The lead named no
statement. This is the one that reading the code showed.

**Symptom.** A function or trigger of one part changed a row, and a later part updated or deleted it. After a schema change or on a temp table, that succeeded.

**Cause.** The engine found earlier changes by their positions in the write buffer. Without one, it compared only the targets of the parts. With one, it asked who had
written the row last, although the first change decides in PostgreSQL: a row that a part and then a function had changed gave `27000` instead of being skipped.

**Fix.** In every mode, the trackers of changed rows record the keys that the parts and their routines change, in each table that a later part updates. Two parts
may now also write one table without a buffer, which used to be refused.

**Cost.** Memory for those keys: a bit for each in a run of integers, and otherwise about 100 bytes. The last part that writes a table records none.

**Test.** `statement_snapshots.sql` and `writes_in_with.sql`, in all three modes.
