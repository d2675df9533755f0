# Warming a writer that has no predecessor

## Problem

On many machines, the databases of a destroyed compute machine had waits of 35 to 39 s
([peak](../../measurements/peak.md)). The guess was that each new writer refilled its cache one round trip at a time.

It reproduces on one machine. A proxy delayed every reply of the page servers by 25 ms and limited
them to 100 MB/s, and `tenure-bench faults --fault kill-writer --zipf 0.5` killed the writer of an 11 MB
database that took 3,000 writes/s on 300 sessions. The longest wait was 22 s.

## Options

Only the last two were built.

| Option | Objection |
| --- | --- |
| A larger startup image | Every wake pays for it before its first row, and most wakes read four pages |
| Read all of a small database after each start | 133 wakes a second of 10 MB each are 1.3 GB/s, nearly all unused |
| The same, only after a failover | A node has hundreds of idle databases for each busy one, and a busy database also wakes |
| Let each miss earn a batch of pages | Built first; see the last section |
| The same, only among concurrent requests and at a bounded rate | Chosen |

A miss costs one round trip, in which a network of 100 MB/s and 5 ms could have carried 128 pages. So
128 pages for each miss at most double the time that the writer would spend anyway, and a writer that
stops missing stops prefetching. The first eight misses earn nothing. These numbers are not tuned.

The order is the page server's list of recently written pages, and then the rest of a database that
is at most twice the cache. Page servers do not see the reads that a cache serves, so the list knows
nothing of pages that are only read. Prefetches have their own connection, or a miss would wait behind
megabytes of them.

## Results

The same proxy, on 14 cores shared with other work. Each figure is one run's longest wait, and every
history was valid. The first two rows ran alternately, from one build. Rows not marked as shipped are from the
first version.

| Database | Delay | Longest wait |
| --- | --- | --- |
| 11 MB, without the prefetch | 25 ms | 14,498 / 253 / 10,573 ms |
| 11 MB | 25 ms | 182 / 558 / 385 ms |
| 11 MB, as shipped | 25 ms | 316 / 290 / 447 ms |
| 44 MB, uniform keys, on a `large` node | 25 ms | 481 ms |
| The same, as shipped | 25 ms | 1,337 ms |
| 100 MB with a 32 MiB cache | 4 ms | 229 ms |
| The same | 25 ms | 303 / 18,307 / 4,411 ms |

**Without the prefetch the result was bimodal.** In the slow runs, the 300 held writes took one round trip
each under the write lock. The prefetch hid that unless the database was much larger than its cache.
[Writes that miss the cache](write-misses.md) has the cause and the fix.

## The first version made a wake storm worse

It counted every miss. On an idle machine, 500 databases with a median of 5 MB woke in 4 s, and each
client then read 200 random rows:

| | Last row, p50 | First row, p99 | Hot databases' writes, p99 |
| --- | --- | --- | --- |
| Without a prefetch | 1.8 s | 62 ms | 7 ms |
| Every miss earns pages | 3.4 s | 1,463 ms | 543 ms |

The reasoning above prices a page only by the network. On loopback a miss is cheap, while the 5 GB of
those databases had to pass through two compute threads and into fresh memory. So a miss now counts only
while its database has four requests in progress, which is when misses hold others up, and a thread
prefetches at most 100 MB/s. The clients of that storm now trigger no prefetch. A storm of databases
with concurrent requests does, and was not measured.
