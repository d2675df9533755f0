# The last hour of each database

## Problem

An operator could see a database's load now, and its handoffs, but not why it had been slow ten minutes earlier. The answer must fit 50,000 awake databases and write nothing to the catalog.

## Decisions

Only the chosen options were built.

| Question | Chosen | Rejected |
| --- | --- | --- |
| Where | The leader's memory, from the load reports that it already collects | The writer, which loses it at the failover that matters most. Every controller, which would triple the reports. So a new leader starts empty |
| Latency | The sum of the waits, divided by the requests | A clock reading for each request. Sampling all waits, which shows a commit of 1 ms as 250 ms once in 250 times |
| Waits | A count of waiters, integrated whenever it changes. Only lock waits are sampled, since the engine has no timer for them | |
| Memory | 1.5 million samples in all. The neighbours with the least product of length and latency merge first | 360 samples for each database, which is 576 MB at 50,000. Halving the resolution with age, which erases a slow minute |

In the test with 50,000 databases, the tables stay under 80 MiB, and the one slow sample keeps its 10 s.

Requests that wait for the same page count as one fetch, and the others' time appears as `queue`.
