# What grows in the controllers' memory

In [a soak](fleet-targets.md#soak), three controllers together grew by 1 and then 7 MiB a minute. No table of the leader showed an unbounded entry on reading.
The remaining suspect was each database's history of up to 16 handoffs, which that soak filled to under a quarter. So this one fills it within three minutes:

```sh
tenure up --compute small=3
tenure-bench fleet create --databases 300 --median-kib 4
tenure-bench fleet soak --duration 240 --wakes-per-minute 9000 --handoff-every 3
```

One run of 92af5969, on five cores that were also compiling, without a kill. Memory is `RssAnon`.

| Seconds | 0 | 30 | 60 | 90 | 120 | 150 | 180 | 225 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Snapshot, KiB | | 212 | 304 | 479 | 514 | 540 | 544 | 540 |
| A follower, MiB | 26 | 40 | 48 | 56 | 58 | 60 | 62 | 62 |
| The other follower | 26 | 42 | 50 | 58 | 60 | 62 | 64 | 64 |
| The leader | 47 | 87 | 97 | 112 | 122 | 128 | 127 | 134 |

- The followers grow with the snapshot, and are level once the histories are full. The Raft log stays under 2 MiB. So their growth is bounded by 16 handoffs for each database.
- It is some 70 times the stored size, and comes in steps of 2 MiB. A guess, not tested: each edit copies an entry's history, whose length passes through many of the allocator's size classes, on huge pages.
- **The leader is not shown to be level:** it gained 6 MiB in the last 75 s. That needs a longer run with a heap profile.

Nothing was changed.
