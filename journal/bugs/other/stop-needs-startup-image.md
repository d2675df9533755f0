# A database whose writer could not start could not be stopped

**Found by** an independent tester of the operator's tools (a model).

**Symptom.** After a failover with a damaged newest layer, a stop or suspension timed out, and the database stayed `starting`.

**Cause.** The catalog began a stop only for a writer that had served, and a writer served only with its startup image.

**Fix.** A stop needs only the log's end, so a writer that has won its term stops without the image. It still asks the
gateways for sessions. It then reports its term as if it had served, so that a late `Stop` leaves no new state to recover from.

The page server's refusal of that image also keeps a writer from starting [below the uploads](../store-and-disk-identity/empty-acceptors.md), and
such a writer could now have sealed its short log. So a stop's `Flush` makes the same check.

**Cost.** It needs cluster version 4, in which `Flush` has a new field. The call waits 5 s for the writer first.

**Tests.** `a_database_whose_writer_cannot_start_can_be_stopped` in `tests/storage`, and `a_log_is_not_sealed_below_its_uploads` in
`tenure-page-server`. The simulator's operator now stops starting writers too.
