# Several outdated acceptors elect a writer

**Found by** the developer (a model) of [the fix for empty acceptors](empty-acceptors.md).

**Symptom.** Two or more acceptors restart on outdated disks, which exceeds the fault model. The next writer starts without the
commits that only those had, and reports nothing.

**Cause.** Only the page server that supplied the startup image compared the elected log with its own records.

**Fix.** After a failover, the writer also asks each of its page servers how much of the log it has, and waits with a notice while one has more.
It does not stop before that check either: an independent tester (a model) found that a stop sealed the shorter log.

**Cost.** A failover makes the second page server load the database, and waits up to 1 s for a silent one.

**Why the rest has no fix.** Let A and B acknowledge record 2 while C has only record 1. Then the writer dies, and A and B return to
their state before record 2. Every surviving node and disk is now as it would be if record 2 had never been sent and all had lost
power. That history is within the fault model and must elect a writer, so this one does too. Only a further copy of each commit's
position could tell them apart, which is a larger quorum. A count of starts in the catalog misses a copy from the same start. Waiting
for an unreachable page server would stop failovers under a fault that the model tolerates.

**Tests.** `writer_does_not_start_below_what_only_its_second_page_server_has` in `tests/recovery/node_identity.rs`.
The rest is stated [beyond the fault model](../../../docs/guarantees.md#beyond-the-fault-model).
