# A canceled large commit kept the object store full (partly open)

**Found by** an independent tester of storage (a model).

**Symptom.** A commit of 300 MB filled a store of 96 MiB and was canceled. Its layers stayed, every upload failed, and the database could not stop.

**Cause.** The uploader wrote a layer for each remaining staged record before it reached the record that discards them, although it had that record in memory.

**Fix.** An upload that would end in a discarded run extends to the discarding record, and writes only the empty layer for the run. If that frees layers, it may use the store's reserve. The index has the same shape as before.

**Still open.** If the rest of the run exceeds three quarters of `--memory-limit-mib`, by default 3 GiB, ingest pauses before the discarding record. A larger limit or more space ends that.
A fix must read ahead on an acceptor without keeping the records.

**Cost.** None.

**Test.** `discarded_run_needs_no_space_in_the_store`, `run_that_has_filled_the_store_is_deleted_once_it_is_discarded`, and `known_issue_discarded_run_above_the_memory_limit_frees_the_store`.
