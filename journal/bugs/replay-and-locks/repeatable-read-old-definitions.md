# A `REPEATABLE READ` transaction wrote by replaced definitions

**Found by** an independent tester of earlier leads (a model).

**Symptom.** After another session's migration, a delete through a corrected view removed a row that the view no longer had. Functions, labels and renamed tables did the like.

**Cause.** Definitions are in the snapshot's pages, and this level validates only what it writes.

**Fix.** While the head has another schema, each statement compares the definitions that it may use in both. After a difference, a write gets `40001`.
The commit index could not tell: a label or a shadowed name leaves no read in it.

**Test.** `repeatable_read_reads_by_an_old_definition_but_does_not_write`.

**Cost.** Only such a transaction pays: each statement reads all definitions twice. A call of a routine conflicts with any change but that of an index.
