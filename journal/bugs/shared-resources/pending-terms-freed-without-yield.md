# A huge FTS5 document still delayed other databases

**Found by** the developer (a model) of the [earlier fix](more-loops-without-yield.md).

**Symptom.** A document of a million different words held the shared thread for up to 0.5 s.

**Cause.** After a flush, SQLite frees every pending term in one loop.

**Fix.** That loop yields in a flush. A rollback before the flush still frees the terms at once, since it may run where no yield is possible.

With a debug build on a loaded machine, the longest wait of another database fell from 220-470 ms to 13-29 ms, in four inserts each.

**Cost.** One more pass over the hash table's slots in each flush, not measured.

**Test.** `freeing_the_pending_terms_of_a_huge_document_yields` in the engine's `long_loops.rs`.
