# Cold caches and a remote object store

## Problem

Every earlier figure had a store that answers in under a millisecond. With one 30 ms away, a failover of a busy 0.9 GB database took 149 s to regain
its rate, 300 rows by key took 23 s, and 20 cold databases with a stalled store stopped every read of a warm one.

## Results

da02f22b against 936f79c1, alternately, three runs each, on a quiet 32-core machine, without LTO. Five scenarios ran at once, each on its own 4-11 cores.
The first five rows used SeaweedFS behind `tenure-bench relay`, with round trips of 30 ms to it and 1 ms to the page servers. Loads were open loops of
3,000 reads and 1,000 updates a second on 4 million uniform keys. **The changes were measured only together.** The last column is by reading.

| | Before | After | Target | Due to |
| --- | --- | --- | --- | --- |
| The compute node is killed: time to 90% of the rate | 9-12% after 9 s | 1 s | 3 s | Warm page servers |
| A wake with empty page servers: the same | 10-13% after 14 s | 3-4 s | 12 s | Bulk loads |
| 300 rows by key from empty caches, with `psql` and the wake | 22-23 s | 0.5-0.6 s | 0.5 s, **just missed** | Lookahead |
| A warm database beside 20 cold starts: its p99 in the first three seconds, against 5 ms | 179, 21 and 5 ms, in one run | 96, 187 and 129 ms; 247, 342 and 26 ms | 10 ms, **missed, and worse** | |
| The same with the store stalled: reads/s of 1,000 | 2, in one run | Not reached in the run's time. 1,008 in a debug build on a busy machine | Unaffected | Two attempts |
| `GROUP BY` through an index, 110 MB, 32 MiB of cache, a near store | Over 7 s | 2.8-3.7 s | 2 s, **missed** | Lookahead, retained pages |

`scripts/bench-cold-caches.py` has other sizes and patterns, which nothing was tuned to: 700,000 rows on a `small` writer, with `--store-delay-ms 30`.

| Seconds | Before | After |
| --- | --- | --- |
| 500 ids | Over 7 | 0.33-0.37 |
| 200 text keys | Over 7 | 0.43-0.48 |
| 700 rows of an index range | Over 7 | 0.66-0.70 |
| The newest 50,000 rows | Over 7 | 1.8-2.4 |
| A scan | 2.2-2.4 | 1.7-2.1 |
| `GROUP BY` | Over 7 | 2.7-2.9 |

**A database far larger than its cache.** `tenure-bench commit --keys 2500000 --zipf 0 --rate peak --sessions 16` on `small` gave 4,300-5,000 reads/s and
4,400-4,700 writes/s, with all nodes on four cores. Cached reads took 0.9 ms, so one more round trip of 1 ms allows 8,400 reads/s. That is 1.7-1.9 times the
result. The earlier build did not finish this run in its time, so no gain is claimed.

## What stands in the way

- **The neighbour.** Its cause is not known. On five cores, SeaweedFS, its relay and the page servers took three of them while both page servers loaded all 20
  databases, and the latency recovered as that ended. The quiet run had 11 cores, and no profile. With a disk cache of 250 MiB, which admits few loads, a run on a busy machine was
  worse, so the loads may not be the cause. The next step is a profile, with the store on other cores.
- **Many wakes.** They were run only on a busy machine, with every node and four hot databases on five cores, so these figures show no limit. 400 wakes in 3 s, with a median of
  2 MB, had a p99 of 912 ms to the first row, against a target of 300. 8,000 in 5 s were all served in 26 s, with 1,191 refusals and attempts of up to 20 s. Each page
  server's memory peaked at 1.2 GiB in both such runs, of which the first was ended after 70 s.
- **`GROUP BY`.** Its pages now arrive in batches and only once, but a million lookups remain, and the scan with a sort takes 0.8 s. Past the 256 MiB that a
  query retains, each row fetches a page again. So the plan must change.
- **A descending scan** waits twice at each parent page, and each wait is one or two requests to the store.

## Choices

| Choice | Alternatives, none of which was built |
| --- | --- |
| A read tries the caches, and starts again in another queue if it needs the store | Releasing the slot around each request would leave no bound on the blocks that waiting reads hold |
| The writer says which databases are awake and busy | A page server could count misses, but the second one sees none. Loading at every wake would read 1.3 GB/s twice at the target, for databases that mostly run one statement |
| Whole parts are loaded, in one request each | Ranges of 4 MiB take four times the requests, and only the last part's size is known |
| Pins and eviction by part, with a free list | The ring was overwritten by the uploads of busy databases, whatever it held |
| An interpreter runs the program ahead on copies of its cursors | Matching the plan's shapes would need a case for each of lists, joins and inserts. Running the statement itself ahead would have effects |
| A scan's next leaves are fetched with its next miss | Built first: fetching them at once cost two round trips for each window, and 143 fetches in a test that allows 100 |
| The rest of a `LIMIT` bounds the lookahead, and is multiplied if that was too little | Built first: ignoring it after three waits fetched 76 pages for 10 rows, against 19 now |

A join that a table of wide rows drove took 143 round trips at first, since each probe got one leaf further. With the parent's next leaves it takes 19.

## Cost at the target, counted from the code

| | |
| --- | --- |
| Disk | 50,000 awake databases with a mean stack of 10 MB, twice, are 50 GB on each of 20 page servers. That needs `--disk-cache-mib` of 125 GB. With the default, busy databases have priority, and about a twelfth of the quiet ones are warm |
| PUT and LIST | One more listing when the second page server first loads a database that stays awake for 10-20 s, which a write already caused |
| GET | The second page server reads each new part once: about 25 million a month for 300 busy databases, which cost as much as 2 million PUTs. Merges now read the disk cache, instead of making two GETs for each 4 MiB |
| Memory | The startup pages of each loaded database, about 85 KiB. Loads and writes to the disk cache have at most 128 MiB in flight each, as do the requests of reads |
