# The time without commits when a zone fails

Optimized builds, as processes on a 32-core machine that was also compiling.

## Where the time goes

With the leader's zone paused, the election took 0.7 s, and the new leader then counted 1.2 s of silence from zero. A shorter timeout would
cost slack on a loaded host. Instead a new leader adopts the silence that two responsive nodes report, after four rounds of its own.

With 12,000 awake databases and nine gateways, before that change, the longest wait was 6.0 s after a pause of 4,000 writers and 5.7 s after a kill
of 6,000 (one run). All failovers were proposed within 1.5 s of the verdict. In a second, overloaded run, the page servers and the compute nodes each used twice the leader's
CPU meanwhile. [Mass failovers](mass-failovers.md) continues from there.

## A restarted acceptor, and then a lost zone

If zone c's acceptors restart and zone b is lost with its writers before they have caught up, those logs wait for b (50 of 100 in one run). Safety requires it.
A commit may be on b and c only. The survivors cannot tell this history from one inside the fault model, where c returned with an outdated disk and b is only
paused. Electing with a and c would lose that commit. `tenure node trust-disk` supplies the missing fact.

## Placement

A wake prefers its gateway's zone up to twice the utilization of the emptiest one. A refill starts only at three times, so neither undoes the other.
A wake changes the page servers only of an empty database, since a cold one reads the object store. A running one changes them after 64 fetched pages.

A running writer follows the zone with most of its requests, which its node counts for each gateway. That also stops at twice the utilization. With 1 ms between zones, at a load average of 100,
four statements took 12.4 ms through the waking gateway and 20.7 ms through another. The writer followed after 21 s, and they took 12.1 ms. The target of 6 ms is missed, and not profiled.

## Measurements

`tenure-bench zone-outage --rate peak`, with 100 databases, 300 sessions and outages of 4-5 s. Each row is one run of three consecutive outages, and the builds did not alternate.
Every history was valid, and no writer of another zone failed over.

| Fault | Longest time without a commit, ms |
| --- | --- |
| Pause, before | 2,191, 2,092, 2,131 |
| Pause | 1,760, 1,804, 2,020 |
| Kill | 916, 1,030, 1,045 |
| Cut off | 1,732, 1,702, 1,895 |

Only more machines can answer whether 17,000 simultaneous failovers take under 3 s when page servers and compute nodes have their own cores.
The shared machine also cannot hold hundreds of hot databases beside 50,000 awake ones, or show what 1,000 wakes a second cost them when no role waits for a core.
The experiment: three zones, 200 hot and 50,000 quiet databases, a kill, a pause and a cut of the leader's zone, and then the wakes.

That run took 10 s, with the leader's CPU as the limit. A second one must show whether batched calls to 33 gateways, and lookups only for waiting commands, bring it to 3 s.

With [bounded background work](mass-failovers.md#the-long-waits) on the page servers, 50,000 awake databases and SeaweedFS still saturate the shared 32 cores before any fault.
So a third run must show whether that change ends the long waits, by running both builds on the same machines, and which role then limits the failovers and the wakes.
