# A write skew through SKIP LOCKED and a row that both transactions write

**Found by** an independent tester of the engine's fixes (a model).

**Symptom.** A producer counted its job in the row of an open queue, a worker that had missed the job closed the queue, and both committed.

**Cause.** `must_precede` exempts every row that both write, so that a shared counter fails no worker. It does not compare their columns.

**Still open**, and not attempted (`known_issue_worker_cannot_close_a_queue_whose_row_the_producer_has_updated`). A fix needs the changed columns of each missed commit, also in a handoff.
