# A lost writer's large commit keeps the object store full (open)

**Found by** an independent tester of the fleet (a model). fdb380dc has it too.

**Symptom.** A writer was killed in a commit of 300 MB that had filled a store of 96 MiB. Each stop then got 503, whatever the retention, until a client wrote.

**Cause.** Only a later record discards a run of staged records, and neither a failover nor a stop appends one. So the stop must upload the rest of the run. This comes from reading.

**Direction.** The next writer appends an empty record if its log ends in a run. That was not attempted.

**Test.** `known_issue_next_writer_discards_the_staged_records_of_a_lost_one`.
