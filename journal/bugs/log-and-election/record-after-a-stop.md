# A stopped writer appended a record beyond its seal

**Found by** the simulator, in one of 4,000 new seeds (503258) that a developer (a model) ran. It was not reproduced on real processes.

**Symptom.** A database was sealed at LSN 13, and its acceptors had committed LSN 14. The next term would have given that LSN to another record.

**Cause.** A session closed during a staged commit, and the idle writer stopped and reported its final LSN. The session's request was still running in the engine, and then appended the record that discards its run.

**Fix.** A stopped writer appends nothing. It has no session, so nobody awaits such a record, and the next writer's first record discards the run.

**Cost.** The layers of such a run stay until the database's next write.

**Test.** `record_after_a_stop_does_not_extend_the_log`.
