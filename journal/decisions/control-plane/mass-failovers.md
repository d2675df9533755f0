# Thousands of failovers at once

The target is 3 s after a zone's loss, with 50,000 databases awake. **It is missed.** Every figure is a single run, and builds did not alternate.

## One machine

12,000 databases that write every 2 s, of which the paused zone had 2,400, at load averages of 50 to 100.

| Build | Longest wait | What the profile showed |
| --- | --- | --- |
| Before | 3.5 s | Compute nodes [ticked for the silent acceptors](../../bugs/shared-resources/ticks-for-silent-acceptor.md) |
| No such ticks; awaited databases first, and the rest paced; routes and read barriers batched | 2.8 s | Afterwards the leader still used 0.42 cores, for the new writers' censuses |
| A census waits 16 s while a gateway is down; feeds skip silent acceptors | 3.2 s | The leader then used 0.09 cores |

With the build of the second cluster below, a kill cost 1.3 s.

A new leader repeats two calls for each running database, and one of them loads it on a page server. Those used to compete with the failovers. They now follow at 2,000 databases a second.

## Many machines

[The question](zone-outages.md) needed 37 virtual machines: in each zone a controller, two acceptors, two page servers and three compute machines; three for SeaweedFS; ten for the load and 30 gateways.
The gateways had zones but survived. 200 databases took 500 commits/s each, and 50,000 wrote every 10 s. The leader's zone was killed, and the next leader's was paused
30 to 40 s after the first had returned. No history had a wrong answer.

| Longest wait, s | Kill: quiet | Kill: hot | Pause: quiet | Pause: hot |
| --- | --- | --- | --- | --- |
| First cluster, with the third build above | 10.2 | 10.0 | 9.6 | 5.2 |
| Second cluster: one call for all gateways' routes, batched session lists, no lookups for idle sessions | 4.7 | 20.1 | 14.3 | 47.1 |

The hot load is open, so its waits include the backlog. The pauses lasted 9 and 14 s, so some quiet databases committed only when the zone resumed.

- In the first run, each idle session of a killed writer asked for a route, so every database counted as awaited. Hence the second run's change to the gateway.
- **My guess that the calls to 33 gateways were the limit was wrong.** Both runs replaced 2,200 to 2,300 writers a second, with the leader at 2.7 to 3 cores and a flat profile.
  In the second, that rate may be the window of 512 divided by the latency of a failover.
- The second cluster is not comparable. Some of its processors were older, one load machine stalled for up to 44 s without any fault, and commits still took 180 ms at its end.
  Its build also had a bug, which delayed a held command's lookup by up to half a second.
- Its hot databases' waits were [explained later](#the-long-waits), as were two of its ten final handoffs, which were still preparing after 30 s. The store's filer used 5.5 of 8 cores before the first fault,
  and the restarted page servers took 25 to 37 s to register. So the second fault left many databases a cold page server in front of a slow store. Larger databases now get a new uploader without pacing; that is not measured.

## The long waits

One machine reproduced them with 50,000 databases: 13 s after a pause, with 13 cores on the page servers and 1.4 on the leader. **So the leader was not the limit.**
[Background uploads starved the reads](../../bugs/shared-resources/uploads-starve-failovers.md). [Slow registration](../../bugs/store-and-disk-identity/slow-registration.md) and
[the stuck handoffs](../../bugs/other/candidate-check-with-jitter.md) were separate bugs.

A third cluster of 37 machines ran the same load once for each build, in the order 1, 0, 2, 3, 4. Each fault lasted 12 s, and they were 50 s apart. No history had a wrong answer, and every requested handoff completed.

| Longest wait, s | Zones | Kill: quiet | Kill: hot | Pause: quiet | Pause: hot |
| --- | --- | --- | --- | --- | --- |
| 0. Before | a, c | 6.3 | 6.6 | 27.1 | 25.1 |
| 1. Background loads and uploads run 32 at a time; quick registration | a, b | 6.3 | 12.9 | 14.2 | 10.1 |
| 2. Also: larger databases first, passes in order of arrival, a share for prefetch, and a slow failover keeps its slot for 3 s | a, c | 4.0 | 4.1 | 20.6 | 18.3 |
| 3. As 2, and background work waits up to 3 s while all read slots are busy. **Dropped** | a, c | 4.9 | 4.6 | 19.7 | 19.3 |
| 4. As 2, and a busy database's startup image queues with the misses. **Chosen** | c, b | 3.9 | 3.3 | 4.4 | 5.7 |

- **The last row's gain is not separated from its zones.** The faults follow the leader, and the machines differ in speed. Only rows 0, 2 and 3 compare directly.
- Row 1 doubled the hot databases' wait after a kill. They recovered when the queue of wakes ended, which suggested their starved prefetch.
- In row 3, the restarted page servers read about 1,900 objects a second each, and refused reads after 5 s in their queues. The store was serving about 18,000 requests a second before the fault.
  The leader's machine used 6.5 of 8 cores, of which the controller had 1.6, and it lost its leadership after 18 s.
- In row 4, the verdicts came after 1.4 s, and then 2,700 writers were replaced a second, while 1,700 to 2,400 new clients began to wait.

Not built: warming a restarted page server's cache, and startup pages in every index, which would save a failover's reads of the store.

## Wakes

A starting writer's turns now follow the others', in slices. On one machine, with 10,000 wakes in 10 s on the hot databases' threads:

| Build | Load average | First row, p99 ms | Hot commits' p99 before and during, ms |
| --- | --- | --- | --- |
| Before | 112 | 102 | 8.1, 20.8 |
| After | 371 | 367 | 146, 83 |
| After | 47 | 66 | 7.4, 12.9 |

The machine's load differed too much to tell what the change gains. On the first cluster, 60,000 wakes in a minute had a median of 135 ms and a p99 of 381 ms, on the four load machines
that reported before the cluster was returned. The hot databases, on other threads, went from a p99 of 47-92 ms to 62-92 ms. A wake is about 15 round trips, and a commit took 12 ms there.
The store then needed over three minutes for the 60,000 stops.

## Found on the way

| Symptom | Cause | Change |
| --- | --- | --- |
| The catalog was blocked for up to 147 ms | By reading: one command recorded the usage of 25,000 databases | About one shard's report in each command. The second run's longest block was 80 ms, still over the target of 50 |
| A zone's two page servers lost all their databases after 10 s | A mass failure needed three | Two count, if they are a whole zone |
| A soak's logs grew by 4 MiB a minute | Flushes queued until a wake had ended their stop, and were then sent and refused | A queued call that the plan has dropped is not sent. A soak of 15 minutes then logged under 1 MiB, against 54 |
