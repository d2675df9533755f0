# An expired state got 503 after a catalog restore

**Found by** an independent tester of the fleet (a model), as a lead.

**Symptom.** A state from before a restore in place had expired, and got 410. After a catalog restore it got 503, "ingest has reached LSN 0", for a whole retention period.

**Cause.** The catalog restore starts each deleted database's grace period over, also that of a predecessor whose index is gone. The page server takes a database without an index for an empty one, and waits for its log.

**Fix.** Before it reads such a predecessor, the controller asks whether the store has its index, and otherwise answers 410.

**Failed attempt.** Asking only after the read had failed took 5 s for each page server, and the test's client gave up first.

**Rejected.** The restore could end that grace period. But a missing index can be damage, and the operator could then no longer put it back.

**Cost.** One more read of the index for each such request.

**Test.** `expired_state_is_reported_as_not_retained_after_a_catalog_restore`.
