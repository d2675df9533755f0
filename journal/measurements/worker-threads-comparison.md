# Worker threads and a cheaper commit path against the last release

`application` at Zipf 0.5 is 45% faster than in the release, and `order` 80%. The rates of autocommit writes and point reads are within the release's ranges again.
Three loads take more CPU for each commit. The targets for rates, CPU and handoff waits are all still missed.

## Method

That of the [comparison of write buffers](write-buffers.md#method), with windows of 4 s. Since the [previous comparison](hot-row-comparison.md), `3873faee` has gained
[worker threads](../decisions/engine/worker-threads.md), the [standby acceptor](../decisions/log/standby-acceptor.md) and
[changes to the writer](../decisions/engine/writer-cache-misses.md), among others. These runs do not separate their effects.

The virtual CPUs waited 58, 3 and 5 s for the host in the release's runs, and 16, 6 and 6 s in those of `3873faee`. That bias favours `3873faee` in the first pair.

## Every run

Each cell is run 1 / run 2 / run 3. Every history was valid.

| Handoff load, 8 handoffs, in ms | `48f26e56` | `3873faee` |
| --- | ---: | ---: |
| Longest wait, median | 94.8 / 157.3 / 250.1 | 78.8 / 63.2 / 70.1 |
| Its maximum | 259.2 / 505.1 / 883.6 | 114.9 / 218.9 / 157.7 |
| Without a handoff, median | 72.3 / 139.1 / 233.2 | 45.8 / 43.7 / 50.5 |
| Its maximum | 259.2 / 505.1 / 883.6 | 94.5 / 155.8 / 143.6 |
| Longest wait of a probe, median | 12.6 / 12.8 / 22.4 | 8.2 / 8.4 / 8.9 |
| Its maximum | 29.6 / 50.4 / 41.7 | 12.7 / 95.3 / 13.8 |
| Completion time, median | 104 / 99.4 / 106.8 | 107.4 / 102.4 / 102.7 |

| Load | Server | Commits/s | p50, ms | p99, ms | Server CPU per commit, µs | Change of the median rate |
| --- | --- | ---: | ---: | ---: | ---: | ---: |
| application-3000 | `48f26e56` | 3,018 / 3,017 / 3,021 | 1.6 / 2.8 / 2 | 8.7 / 36.6 / 15.1 | 926 / 897 / 921 | |
| application-3000 | PostgreSQL after `48f26e56` | 1,047 / 908 / 986 | 1,272.6 / 2,705.7 / 1,624.7 | 2,036.4 / 3,123.7 / 2,256.6 | 3,562 / 3,845 / 3,759 | |
| application-3000 | `3873faee` | 3,033 / 3,028 / 3,024 | 1.3 / 1.3 / 1.6 | 4.3 / 4.9 / 7.7 | 1,050 / 1,028 / 1,059 | +0% |
| application-3000 | PostgreSQL after `3873faee` | 965 / 1,118 / 841 | 2,512.4 / 1,404 / 3,246.2 | 2,786.2 / 2,387.6 / 3,562.8 | 3,644 / 3,299 / 4,053 | |
| application-small | `48f26e56` | 4,448 / 5,341 / 5,029 | 12.3 / 10.9 / 11.5 | 58.2 / 25.4 / 27.2 | 544 / 500 / 511 | |
| application-small | `3873faee` | 7,724 / 7,476 / 6,147 | 7.2 / 7.5 / 9.3 | 18.9 / 20.2 / 23.2 | 400 / 393 / 476 | +49% |
| application-large | `48f26e56` | 5,236 / 4,694 / 5,092 | 11.2 / 12.5 / 11.4 | 26.7 / 28.3 / 27 | 477 / 516 / 497 | |
| application-large | PostgreSQL after `48f26e56` | 2,494 / 2,444 / 2,311 | 1.6 / 1.7 / 1.7 | 152.9 / 155.7 / 164.4 | 2,661 / 2,677 / 2,819 | |
| application-large | `3873faee` | 7,391 / 7,983 / 5,932 | 7.6 / 6.9 / 9.7 | 19.5 / 18.2 / 24.6 | 396 / 381 / 489 | +45% |
| application-large | PostgreSQL after `3873faee` | 2,322 / 2,481 / 2,081 | 1.8 / 1.6 / 2 | 164.8 / 154.6 / 186.9 | 2,825 / 2,670 / 3,060 | |
| application-skewed | `48f26e56` | 3,531 / 3,247 / 3,202 | 2.4 / 2.8 / 2.7 | 648.7 / 795.4 / 844.4 | 755 / 812 / 841 | |
| application-skewed | PostgreSQL after `48f26e56` | 1,030 / 1,060 / 1,007 | 3 / 3 / 3.3 | 253.3 / 234.9 / 255 | 3,606 / 3,544 / 3,634 | |
| application-skewed | `3873faee` | 3,720 / 4,001 / 3,748 | 2.1 / 1.8 / 2.2 | 731.3 / 643.3 / 721.5 | 831 / 801 / 868 | +15% |
| application-skewed | PostgreSQL after `3873faee` | 882 / 1,066 / 694 | 4.3 / 2.9 / 5.7 | 299 / 218.4 / 417.3 | 3,916 / 3,564 / 4,700 | |
| application-read-committed | `3873faee` | 8,270 / 7,933 / 7,199 | 6.4 / 6.6 / 7.5 | 16.4 / 17.7 / 18.6 | 377 / 383 / 440 | |
| application-read-committed | PostgreSQL after `3873faee` | 12,886 / 12,902 / 13,315 | 2.3 / 2.1 / 2.5 | 18 / 23.7 / 18.4 | 1,371 / 1,341 / 1,377 | |
| order | `48f26e56` | 4,819 / 5,483 / 4,900 | 61.1 / 53.3 / 57 | 87.4 / 83.8 / 100.2 | 455 / 408 / 445 | |
| order | PostgreSQL after `48f26e56` | 7,565 / 9,118 / 9,226 | 36.9 / 30.5 / 30.4 | 90.1 / 78.2 / 76 | 1,462 / 1,317 / 1,331 | |
| order | `3873faee` | 9,629 / 8,823 / 8,644 | 29.9 / 33.9 / 34.6 | 48.1 / 44.9 / 50.9 | 312 / 330 / 345 | +80% |
| order | PostgreSQL after `3873faee` | 9,260 / 9,718 / 9,107 | 30.5 / 28.8 / 30.4 | 72 / 71.5 / 78.2 | 1,352 / 1,277 / 1,361 | |
| reads | `48f26e56` | 126,134 / 144,120 / 150,512 | 2.3 / 2.1 / 1.9 | 4 / 3.2 / 3.2 | 34 / 31 / 30 | |
| reads | PostgreSQL after `48f26e56` | 117,810 / 169,129 / 149,988 | 2.4 / 1.7 / 1.9 | 5.6 / 3.3 / 3.8 | 96 / 78 / 90 | |
| reads | `3873faee` | 150,072 / 148,654 / 150,338 | 2 / 2 / 2 | 3.3 / 3.3 / 3.4 | 36 / 36 / 37 | +4% |
| reads | PostgreSQL after `3873faee` | 139,423 / 171,479 / 158,237 | 2.1 / 1.7 / 1.8 | 4.3 / 3.2 / 3.6 | 92 / 76 / 85 | |
| writes | `48f26e56` | 76,925 / 93,868 / 91,392 | 3.8 / 3.2 / 3.2 | 6.7 / 4.9 / 5.2 | 52 / 42 / 44 | |
| writes | PostgreSQL after `48f26e56` | 12,182 / 13,406 / 12,698 | 2.2 / 2.1 / 2.3 | 703.4 / 636.8 / 677.8 | 802 / 687 / 761 | |
| writes | `3873faee` | 86,254 / 90,250 / 90,818 | 3.4 / 3.3 / 3.2 | 5.4 / 5.5 / 5.3 | 44 / 41 / 43 | -1% |
| writes | PostgreSQL after `3873faee` | 13,487 / 13,382 / 12,274 | 2 / 2.1 / 2.3 | 639.6 / 634 / 673.3 | 735 / 701 / 798 | |
| 100-databases | `48f26e56` | 138,856 / 171,061 / 149,124 | 21.7 / 16.3 / 20.1 | 29 / 36.9 / 30.6 | 61 / 48 / 57 | |
| 100-databases | `3873faee` | 139,458 / 143,261 / 147,010 | 21.7 / 21 / 20.6 | 28.8 / 30.1 / 29.5 | 62 / 62 / 61 | -4% |

No transaction of `3873faee` aborted in the loads of that table. After it, serializable PostgreSQL aborted 42.9 / 41.3 / 43.4% on application-3000,
17.1 / 18 / 15.6% on application-large and 42.5 / 50.4 / 33% on application-skewed.

## Worse or no better, and not investigated

- **CPU for each commit** rose by 14% on application-3000, 16% on reads and 9% on 100-databases.
- **One handoff** of 24 delayed a probe by 95 ms. The release's maximum was 50 ms.
- **`large` serves no more `application` commits than `small`.**
- **writes and 100-databases** were slower than in the release in the second and third pairs, by 1-4% and 1-16%.
