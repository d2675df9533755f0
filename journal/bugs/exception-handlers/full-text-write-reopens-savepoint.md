# A handler undid writes from before its block

**Found by** an independent tester of SQLite's assumptions (a model).

**Symptom.** In a transaction that writes pages, one block wrote to an FTS5 table and a later one caught an error. The writes between the two were lost.

**Cause.** The end of the first block called FTS5 before it lowered SQLite's count of savepoints. FTS5 flushed its terms, and that write opened the released
savepoint again. The next block then shared it.

**Fix.** `tenure_end_subtransaction` restores the counts before it calls a virtual table, as SQLite does for a statement's journal.

**Cost.** None.

**Test.** `block_after_a_full_text_write_undoes_only_itself` in `crates/engine/tests/engine/subtransactions.rs`.
