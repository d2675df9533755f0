# A lost writer's large commit kept the object store full

**Found by** an independent tester of the fleet (a model). fdb380dc has it too.

**Symptom.** A writer was killed in a commit of 300 MB that had filled a store of 96 MiB. Each stop then got 503, whatever the retention, until a client wrote.

**Cause.** Only a later record discards a run of staged records, and neither a failover nor a stop appended one. So the stop had to upload the rest of the run.

**Fix.** The startup image says whether its record is staged. The writer then appends an empty record as it starts to serve.

**Rejected.** An empty record after every failover needs no new field, but gives each database of a lost node an upload. The election cannot tell the record's kind, since acceptors may have trimmed it.

**Cost.** One field of the startup image, from cluster version 6 on.

**Test.** `next_writer_discards_the_staged_records_of_a_lost_one` in `tests/storage`, with the run in memory and in layers. It replaces an expected failure that used the engine alone, which must not append before the election.
