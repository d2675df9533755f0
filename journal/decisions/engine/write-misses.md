# Writes that miss the cache

## Problem

With page replies delayed by 25 ms, a failover of a database of three times its cache left waits of 0.3, 18
and 4.4 s ([prefetch](prefetch.md)). A write awaited its page under the write lock. One that arrived while the
holder was waiting first ran on a private overlay, so that its misses overlapped, but that was decided on
arrival. The guess was that a failover's held writes all queue before any has missed.

An engine test confirmed that this order is enough. It queues 300 updates with two sequential misses each, on
a paused clock that only fetches advance. They took 307 round trips, which is 7.7 s.

## Options

| Option | Objection |
| --- | --- |
| Decide again after the wait for the lock (not built) | A write that finds the lock free still holds it for its round trip, and cached writes wait for that |
| Continue on a private overlay from the miss on (not built) | Each waiting write keeps a connection and a stack |
| Roll back at the miss, fetch without the lock, and run again | Chosen. A statement with `n` sequential misses runs `n + 2` times, all but the last in part |

The rollback is that of a cancelled read, and a cached write only sets a flag. The run on a private overlay is gone.

- **Random keys** would choose another page each time, so later executions share a seed. The first one is not
  traced, to keep cached writes cheap, and therefore its page is not fetched.
- **Repetition is bounded.** After 16 misses, or in an execution that has run for a time slice, the statement
  waits under the lock. That also covers a cache too small for its pages. Neither number is tuned.

## Results

The test takes 2 round trips. The other figures are from 14 cores shared with other work, at load averages of
50 to 120, with the data in memory. Old and new ran alternately, and every history was valid.

| Longest wait, ms | Before | After |
| --- | --- | --- |
| Writer killed, 25 ms, `--keys 900000 --zipf 0` | 6,377 / 347 / 339 | 214 / 170 / 174 |
| The same, in the window after the outage | 11,258 / 71 / 64 | 67 / 62 / 95 |
| Writer killed, 25 ms, `--keys 900000 --zipf 1` | 277 / 272 / 294 | 187 / 234 / 167 |
| The same, in the window after the outage | 62 / 60 / 63 | 31 / 41 / 37 |
| Page server killed, no delay, `--keys 1000000 --zipf 0` | 22 / 21 / 31 / 42 | 32 / 26 / 12 / 49 |
| The same without a fault | 41 / 9 / 11 / 40 | 8 / 13 / 13 / 9 |

The slow mode appeared in only one of the old build's runs. A cached commit costs the same: at 10,000 writes/s on
both builds at once, compute used 58 / 69 / 78 µs before and 59 / 69 / 76 µs after.

Writes that miss are also cheaper. With `commit --rate peak --sessions 64 --keys 900000 --zipf 0`, no delay and both
builds at once, the rate rose from 13,600 / 10,800 / 6,400 to 27,900 / 20,200 / 11,000 commits/s, and compute's CPU
for each fell from 61 / 66 / 62 to 33 / 36 / 35 µs.

**A lost page server was not the same problem.** The next commit now comes after 0.5 to 2.4 ms, where it took 20 to
30 ms in three of four outages. But the write that misses still waits, probably for the 20 ms hedge delay and the
survivor's cold cache, so the longest wait did not improve.

## Not covered

A transaction that holds the lock still awaits its misses under it: `BEGIN IMMEDIATE`, `lock` mode, and one that
arrives whole in one request, which could restart from its `BEGIN` in the same way. So do schema changes
and sessions with temp objects.
