# Usage accounting

**Problem.** Billing needs each database's awake time, CPU time and storage. The totals must never decrease or count
twice, add nothing to a commit, and cost few Raft entries with thousands of awake databases.

**Decision.** The leader polls every compute shard each 5 s and proposes one command for the whole cluster. A shard keeps
the changes of its writers, also of those that have exited, and repeats a numbered report until the catalog has it. Awake
time and storage are integrals over one clock in the catalog, so an idle database is in no command.

The options below were rejected by reasoning, not by measurement.

| Option | Why not |
| --- | --- |
| Sum the autoscaler's samples in the leader's memory, and flush them | A lost reply or leader loses CPU time, and the last size of a database that then stays stopped |
| Report the final totals in the seal and the handoff | It misses reads that continue on the old node, and adds to the handoff's messages |
| Writers report their awake time | Every idle writer is in every command, and a handoff's two writers overlap |
| Subtract Unix times when the API is read | A new leader with a slower clock lowers the totals, and an outage counts as awake time |
| Use the highest Unix time seen | One clock that is a day ahead bills a day, and then nothing for a day |
| Bill the bytes in the object store | Branches and bundles share objects, and merges change the total without any write by the client |

**Costs.** A cluster with any database writes one Raft entry every 5 s, even when idle. A request costs one more integer
addition. A sorted page scans the catalog once, without an index, because the values change every second. With 40,000
databases, a page of 25 took 24 ms, against 5 ms in name order (medians of 41 calls; a test build on a busy shared
machine). Holding the catalog's lock that long would delay a handoff's term, so the scan releases it every 512 entries.

**Found on the way.** The autoscaler skipped compute nodes without a database. An endless read causes a move up after 3 s
and stays on the old node, so it would have looked idle again. Every compute node is now polled.
