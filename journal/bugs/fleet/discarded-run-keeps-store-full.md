# A canceled large commit kept the object store full

**Found by** an independent tester of storage (a model).

**Symptom.** A commit of 300 MB filled a store of 96 MiB and was canceled. Its layers stayed, every upload failed, and the database could not stop.

**Cause.** The uploader wrote a layer for each remaining staged record before it reached the record that discards them. If the rest of the run exceeded three quarters of `--memory-limit-mib`, ingest also paused before that record.

**Fix.** An upload that would end in a discarded run extends to the discarding record, and writes only the empty layer for the run. If the run has layers already, an index of its own drops them and ends with
the run's last record, as a branch's index can. Only that index may use the store's reserve, so the size of the discarding record does not matter. While uploads fail and ingest is paused, the uploader reads ahead on an acceptor for the run's outcome, and keeps no record.

**Failed attempt.** With the read-ahead alone, the new index did not fit into the test's store: it ended at the LSN of a `Flush`, and so got the optional startup pages. It now omits them.

**Cost.** One more index for each discarded run that had layers, and one more transfer of the run's rest from an acceptor if it is committed.

**Test.** `discarded_run_needs_no_space_in_the_store`, `run_that_has_filled_the_store_is_deleted_once_it_is_discarded`, `discarded_run_above_the_memory_limit_frees_the_store`, and `run_whose_commit_is_above_the_memory_limit_keeps_its_layers`.
