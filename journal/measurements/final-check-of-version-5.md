# The final check of cluster version 5

A checker (a model) that wrote none of the code recorded what clients sent and got on e5082f45. Its ten parts had 3.1 million commits and 110 faults or upgrade steps:
kills, lost disks and zones, partitions with an S3 store, power loss, an upgrade and its rollback, and data of the three releases. Counts for each part were not kept.

It found no lost commit, stale read or lock violation. **Nine parts passed. The audit failed,** on one error in 95,535 transactions, and was not repeated.

A `statement_timeout` that expires while a handoff holds a `ROLLBACK TO` ends the whole transaction, because the gateway's `fail_batch` treats any error of a cleanup step
as a lost block. With a timeout of 2 ms, that happened 12 times in 169 handoffs, and never without one. Nothing commits, but it breaks P3. It is not fixed.
