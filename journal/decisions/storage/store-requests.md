# Requests to the object store

## Problem

S3 bills a PUT or a LIST at 12.5 times a GET. At the target, 300 busy databases and 1,700 quiet ones, those two were estimated at
810 million a month. The goal was 80 million, which is 31 a second. One PUT a minute for each awake database is already 33.

## Measurement

Four clusters with a directory store ran side by side, with the default retention. Counts are from `GET /v1/store-usage` over the
minutes 3 to 42, once. A busy database took 3,000 updates/s of 117 bytes, and a quiet one took one update a second.

```sh
tenure-bench soak --databases 2 --rate 6000 --keys 5000 --zipf 0 --retention 86400 --duration 2600
tenure-bench fleet peak --hot 0 --applications 0 --quiet 212 --wakes 0 --window 2600
```

| | PUT before | LIST before | PUT now | LIST now |
| --- | --- | --- | --- | --- |
| 2 busy databases | 612 | 762 | 315 | 4 |
| 212 quiet ones, on two page servers | 22,466 | 196,753 | 1,330 | 224 |
| Extrapolated, millions a month: 300 busy | 99 | 123 | 51 | 0.6 |
| The same: 1,700 quiet | 195 | 1,704 | 11.5 | 1.9 |

That is **2,120 million before and 65 million now.** The estimate had missed a bug: a follower's oldest segment in memory also
held uploaded records, so its age stayed over the interval, and it listed the indexes every second.

| Not in those runs, counted from the code | Millions a month |
| --- | --- |
| Eight collections a day for each awake database | 3 |
| Records of 170 bytes instead of 117 | 21 more, which **misses the goal** |
| `--upload-size-mib 8` | 39 more |
| Each wake a second, with a write and a stop: 2 PUTs, 3 listings, and a merge for every third | 15 |

## What each change gains

The build with all of them was measured. The split is arithmetic from those counts.

| Change | Millions a month |
| --- | --- |
| A follower reads the next index by its name, with a backoff, and dates its records from its last index | 1,670 |
| An uploader reads its previous index instead of listing | 155 |
| Quiet databases share a bundle a minute, and get a layer every 20 | 183 |
| A merge waits for the next upload's index | 12 |
| Uploads of 14 MiB instead of 8 | 36 |

Only the last changes what the loss of all acceptors costs: 37 s of a busy database instead of 21, and still at most 60 s. A layer of
14 MiB fits one part. Acceptors and page servers hold more for it: in a soak of 20 databases the acceptors' disks grew from
600 to about 1,050 MiB.

## Bundles

| Option | Objection |
| --- | --- |
| Upload quiet databases every 20 minutes | The loss of all acceptors would cost 20 minutes instead of one |
| Layers of several databases in one object | Retention, branches and deletion all work on whole objects |
| A shared object that only a restore reads | Chosen. Nothing is trimmed for it, so the rules for generations are unchanged |

Each bundle repeats all records that have no layer, so a page server usually has one, and a restore needs no order among them.
The 212 databases still wrote fewer bytes than before (206 MB against 244), since each layer came with an index and its merges.

A restore extends an index only within the bundle's epoch. A deletion rewrites any bundle that has the database, whoever wrote it.

## The listing after an index write

It [detected](page-generations.md) a second process with the same generation that had written and deleted that name. Indexes are now
deleted one at a time in ascending order. So the name was never deleted if the previous index still exists, which a GET shows. A third
process could have written that name again, so the check compares the layers, and is used only if one of them is this
uploader's own. A retry, a collection and a generation's first index still list.

## Not built

One PUT for each upload would keep 8 MiB within the goal. If the layer carries the index, then two processes of one generation
no longer collide on one name. If only every eighth layer gets an index, acceptors keep eight times the log, and a restarted page
server has to fetch it.
