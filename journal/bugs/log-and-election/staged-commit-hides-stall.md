# A large commit waited without limit for two absent acceptors

**Symptom.** With two acceptors paused, a commit of 18 MiB held its client and the write lock for the test's 60 s. Its writer should count as lost after 10 s.

**Cause.** The writer looked for a stall only while the output gate held a reply. A staged commit waits for its first records before it has one.

**Fix.** Uncommitted records count as a wait while a request runs, and a commit of any record as progress.

**Test.** `write_that_waits_for_log_capacity_ends_with_its_writer` in `tests/faults`, and `writer_gives_up_on_a_staged_record_that_has_no_reply_yet`.
