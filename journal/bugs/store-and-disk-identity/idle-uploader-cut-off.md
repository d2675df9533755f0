# An idle database's uploader missed the commits of a writer that could not reach it

**Found by** an independent tester of the operator's tools (a model).

**Symptom.** After two idle minutes and a cut link, 150 s of commits stayed on the acceptors alone. A restore without them had none.

**Cause.** The uploader unloads an idle database, and only a call from the writer loaded it again.

**Fix.** The leader repeats the attachment every 5 s while the writer is lost or cut off from the uploader. Never unloading was rejected,
since each idle database would then cost a tick and a subscription.

**Cost.** That call for each such database, during the fault.

**Test.** `the_attachment_is_repeated_while_the_writer_cannot_reach_the_uploader` in `crates/controller/tests/planner/link_faults.rs`.
