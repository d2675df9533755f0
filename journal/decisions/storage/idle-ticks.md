# No periodic work for idle databases

## Problem

15,000 idle awake databases used 0.94 cores, against 0.27 without them. I expected a share in every role, but page servers had 0.63 of the
difference: one timer visited each loaded database every 50 ms.

## Options

| Option | Result |
| --- | --- |
| A slower tick for quiet databases | Still linear. Not built |
| A tick request at each change of the state | A forgotten one would delay an upload for ever. Not built |
| **Every lock of the state requests a tick, and a tick returns its next deadline** | Chosen. A closed link or a shortage of memory ticks all |

## Numbers

Single runs on a saturated 32-core machine. 50,000 awake databases use 0.27 cores, and the same nodes without them 0.24. In the minute of their first uploads,
page servers used 6.1 cores, with 133 threads each.

Two targets are missed:

- 303 idle nodes used 2.3 and 2.4 cores, at a load average of about 50. The [earlier run](../control-plane/sampled-links.md) had 2.18, so neither the ticks
  nor keepalives in one phase show a gain. The builds did not alternate. Omitting keepalives on connections with pings is untried, and would shorten the silence that a peer survives.
- At 1,000 wakes/s for 10 s, the first row had a p99 of 354 and 442 ms in two runs, and hot writers went from 12 and 36 ms to 329 and 143 ms. The servers used
  4.6 cores, and the three compute threads were half busy. The machine's own queues were not separated from Tenure's, so no scheduling change was made.
