# 300 handoffs under application traffic

One run of `tenure-bench handoff --handoffs 300 --statements named`, for 12 minutes, on a release build of e82037e6 with two gateways and 32 cores.
A second, nearly idle cluster ran twice on that machine, for under a minute each time.

| ms | Median | p99 | Maximum |
| --- | --- | --- | --- |
| Probes | 10.9 | 1,692 | 1,999 |
| Probes without a handoff | 7.0 | 1,729 | 1,999 |
| Any statement | 74 | 3,640 | 5,309 |
| Any statement without a handoff | 51 | 3,364 | 5,309 |
| Freeze | 2.0 | 7.2 | 8.5 |
| Request to completion | 104 | 209 | 236 |

Every handoff completed, and the history was valid. One transaction in two million got `40001`, which was not traced.

The freeze does not explain the tail, which runs of eight handoffs do not show. The cause is unknown, because no time series was kept. It could be the other cluster, the host,
or the database's growth. A backlog outlasts a window, so equal control figures do not rule out a handoff as its trigger.
