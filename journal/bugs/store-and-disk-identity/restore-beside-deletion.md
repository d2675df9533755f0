# A restore beside a deletion cut off all later states

**Found by** an independent tester of the operator's tools (a model).

**Symptom.** A deletion committed after a restore in place had looked up the name. Both succeeded, and `previous_lsn` equalled `restored_lsn`, so no call reached the later commits. About one race in ten showed it.

**Cause.** The restore took any deleted entry for an undeletion, whose successor starts right after the requested state.

**Fix.** The caller states which of the two it is. A restore always waits for the seal of a live database, so it gets 404.

**Rejected.** Checking the first LSN in `check_is_fenced`. That is a released Raft rule, so two builds would apply one log differently.

**Cost.** None.

**Test.** `deletion_at_each_step_of_a_restore_keeps_the_last_state_reachable`.
