# A cursor whose function writes did not lock its reads

**Found by** an independent tester of the engine's fixes (a model).

**Symptom.** Under `SERIALIZABLE` and `hybrid`, one concurrent insert into its table failed its transaction with `40001`. This was a regression of [making the calls at each fetch](calls-for-unfetched-rows.md).

**Cause.** `DECLARE` reads the input rows before the first write, and so without locks. The fetch that wrote did not read them again.

**Fix.** The first fetch that writes or follows a write locks the earlier reads of its transaction, without waiting.

**Test.** `fetch_that_writes_locks_the_reads_of_its_declaration`.

**Cost.** Writers also wait for the reads of earlier statements, which they would otherwise have invalidated. A change between `DECLARE` and that fetch still causes `40001`.
