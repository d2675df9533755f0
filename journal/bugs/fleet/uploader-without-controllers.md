# An uploader that could call no controller blocked stops and branches

**Found by** an independent tester of the fleet (a model).

**Symptom.** Stops and branches got 503 while the uploading page server's connections to all controllers were cut.

**Cause.** A flush waits for the leader to validate its generation, but an uploader was graded only by its links to the acceptors and the store.

**Fix.** From cluster version 6, a cut from every controller moves the uploads.

**Cost.** None. Until `cluster upgrade`, the old rule applies.

**Test.** `page_server_that_cannot_call_a_controller_stops_being_the_uploader` and `uploader_stays_while_it_can_call_one_controller`.
