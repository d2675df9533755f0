# A page server without the store stayed the uploader

**Found by** an independent tester of storage (a model).

**Symptom.** With one of two page servers cut off from S3, its databases got 503 for every branch and stop.

**Cause.** The choice of an uploader considered only health and the links to acceptors.

**Fix.** A page server already polls the store every second, and now reports silence as a link fault. That reuses the
verdicts, notices and hysteresis of links between nodes. Marking it down was rejected: an outage of the store would take
every page server down. A store that answers reads but fails one page server's writes has [its own fix](uploader-write-faults.md).

**Cost.** It applies from cluster version 4 on.

**Test.** `page_server_that_cannot_reach_the_store_stops_being_the_uploader` in `tenure-controller`.
