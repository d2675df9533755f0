# A loop of `COMMIT; BEGIN; SELECT` blocked a handoff from 48f26e56

**Found by** a developer (a model), from a tester's lead.

**Symptom.** The handoff was still preparing after 12 s and 8,000 transactions. Those from and to fdb380dc took 0.1 s.

**Cause.** Such a handoff waits until no transaction is open, and the gateway holds only requests that start without one. Each request of this session ended one transaction and began the next.

**Fix.** Before cluster version 5, a `BEGIN` after the end of a transaction starts a new request.

**Test.** `transaction_that_begins_with_the_previous_commit_is_held_for_the_handoff`.

**Cost.** One more round trip for such a request, until `cluster upgrade`.
