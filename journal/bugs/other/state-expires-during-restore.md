# A state that expired during its restore gave 400 or 503

**Found by** an independent tester (a model).

**Symptom.** A restore to a state from before an earlier restore failed with "LSN is after the last uploaded LSN", or as unavailable.

**Cause.** The predecessor's retention period ended after the call had located the state. Each later step then reported the missing entry or index in its own way.

**Fix.** Restores, branches and exports turn any error into 410 if their source has expired meanwhile.

**Wrong guess.** That it was the expiry of an LSN. Random restores with a short retention period showed it only once the grace period was short too.

**Cost.** None.

**Test.** `state_that_expires_during_its_restore_or_branch_is_reported_as_not_retained`.
