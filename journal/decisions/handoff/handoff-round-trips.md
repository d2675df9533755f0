# The round trips of a handoff

## Problem

On 160 machines with round trips of about 4 ms, a handoff took 574 ms at the median and 3.8 s at the p99. By reading, it was 34 to 49 sequential round trips, most of them for pages.

## Changes

| Step | Before | Now |
| --- | --- | --- |
| Pages in transit | 1 MiB for each round trip | A further 256 KiB for each 350 µs of the link's shortest round trip, up to 4 MiB. On one machine it stays near 1 MiB, which keeps the neighbours' waits |
| Pages before the switch | The whole cache, if the load reused any page beyond the hottest 64 | Twice the greatest depth that it has reused, observed again each time the copy gets there, and at least 1,024. A page was used if it now precedes one that was hotter |
| The candidate's links | Pinged once the term was requested. The slowest of all pings decided, and one slow ping cost another attempt | Pinged while the candidate starts. Those proofs count for 1 s, and the request pings only the rest |
| The term | Requested after the candidate was ready | Requested once the last part is sent. A term without a ready candidate was already possible, since readiness can end |

Not built: proofs for each node that last 10 s, since the early check already hides the pings. A term at the handoff's start, which a long copy would keep outstanding for seconds.
An admin call that waits for the end. Opening the feed's connection beside the candidate's start, which would save two or three round trips.

## Results

**From five cores of a busy machine,** so these are leads. Three alternating runs of
`tenure-bench handoff --round-trip-ms 4 --no-control --handoffs 25 --workload writes --keys 5000 --zipf 0 --size large`, without an error. 95134e5f has other changes too.

| Milliseconds | 92af5969 | 95134e5f |
| --- | --- | --- |
| Request to completion, median | 112 / 104 / 105 | 70 / 78 / 82 |
| The same, maximum | 136 / 110 / 117 | 86 / 98 / 102 |
| Longest wait, median | 30 / 27 / 28 | 27 / 27 / 28 |

That is 18 to 20 round trips instead of 26 to 28. The clients' longest wait is unchanged, and the misses after the switch were not counted.

The changes were measured only together. The proxies add delay above TCP, so they omit its slow start and its handshake, and have no jitter. Slow start can cost a new connection several further round trips at an MTU of 1,500.
The run on many machines was not repeated.
