# 73034af7 against the last release and PostgreSQL 18

On `large`, `application` is 28-67% faster than in the release 48f26e56, and `order` 72%. Point reads, autocommit writes and 100 databases are 4-6% slower in the median.
The targets for rates, CPU and handoff waits are still missed.

## Method

The loads and their order are those of the [comparison of write buffers](write-buffers.md#method), with windows of 4 s. The commits ran alternately, the release first.
PostgreSQL ran only after the loads of `73034af7`, so the release's loads had no pauses between them.

PostgreSQL was conda-forge's current package. These runs did not record its version; another installation on the same day was 18.6.

The virtual CPUs waited 0.9, 14 and 0.8 s for the host in the release's runs of 108 s, and 9, 36 and 8 s in the others, of 214 s. So the second pair was the noisiest.

## Every run

Each cell is run 1 / run 2 / run 3. Every history was valid, and no run was repeated or discarded.

| Handoff load, 8 handoffs, in ms | `48f26e56` | `73034af7` |
| --- | ---: | ---: |
| Longest wait, median | 526.1 / 1,157.4 / 97.1 | 49.9 / 48.3 / 58.4 |
| Its maximum | 832.7 / 2,027.7 / 690.4 | 146.1 / 145.8 / 100.4 |
| Without a handoff, median | 610.4 / 1,474.6 / 107.8 | 32.9 / 38.5 / 53.6 |
| Its maximum | 840.3 / 2,027.7 / 467.4 | 56.6 / 72.1 / 85 |
| Longest wait of a probe, median | 32.9 / 70 / 11.9 | 8.8 / 8 / 9 |
| Its maximum | 67.3 / 222.9 / 72.2 | 12 / 14.9 / 12.9 |
| Completion time, median | 112.1 / 112.4 / 109 | 106.3 / 105.5 / 98.7 |

| Load | Server | Commits/s | p50, ms | p99, ms | Server CPU per commit, µs | Change of the median rate |
| --- | --- | ---: | ---: | ---: | ---: | ---: |
| application-3000 | `48f26e56` | 3,007 / 3,025 / 3,036 | 3.1 / 1.6 / 2.4 | 159.7 / 8.9 / 44.1 | 915 / 921 / 903 | |
| | `73034af7` | 3,023 / 3,015 / 3,020 | 1.6 / 1.3 / 1.6 | 5.6 / 5.1 / 5.5 | 1,066 / 1,040 / 1,068 | 0% |
| | PostgreSQL | 856 / 1,089 / 833 | 3,150.1 / 1,279.8 / 3,389.4 | 3,512.1 / 2,086.3 / 3,635.5 | 4,069 / 3,456 / 4,057 | |
| application-small | `48f26e56` | 2,957 / 5,607 / 5,489 | 19.3 / 10.5 / 10.6 | 67.4 / 24.6 / 25.7 | 831 / 461 / 492 | |
| | `73034af7` | 6,197 / 6,043 / 6,294 | 9.3 / 9.4 / 9.2 | 23.9 / 24 / 23 | 463 / 467 / 463 | +13% |
| application-large | `48f26e56` | 4,559 / 5,301 / 4,578 | 12.6 / 10.7 / 12.9 | 34.2 / 26.1 / 30.8 | 553 / 461 / 520 | |
| | `73034af7` | 7,646 / 6,918 / 7,900 | 7.2 / 7.9 / 7 | 18.9 / 23.7 / 19.2 | 408 / 429 / 394 | +67% |
| | PostgreSQL | 2,397 / 2,306 / 2,392 | 1.7 / 1.7 / 1.7 | 158.9 / 177.3 / 157.2 | 2,724 / 2,786 / 2,719 | |
| application-skewed | `48f26e56` | 3,432 / 3,319 / 3,562 | 2.2 / 2.3 / 2.4 | 766.4 / 663.5 / 733.7 | 797 / 783 / 771 | |
| | `73034af7` | 4,376 / 4,413 / 4,263 | 2 / 2 / 2 | 553.6 / 636.2 / 562 | 753 / 716 / 728 | +28% |
| | PostgreSQL | 1,131 / 1,133 / 1,003 | 2.6 / 2.9 / 3.7 | 221.3 / 232.3 / 259.4 | 3,485 / 3,238 / 3,585 | |
| application-read-committed | `73034af7` | 7,433 / 7,182 / 8,002 | 7.4 / 7.6 / 6.6 | 18.4 / 20.2 / 16.9 | 405 / 421 / 393 | |
| | PostgreSQL | 14,181 / 12,494 / 15,136 | 2.5 / 2.8 / 2.3 | 13.9 / 19 / 12.4 | 1,279 / 1,369 / 1,228 | |
| order | `48f26e56` | 5,055 / 5,081 / 5,585 | 56.1 / 56.8 / 53 | 91.4 / 87.7 / 73.7 | 432 / 444 / 403 | |
| | `73034af7` | 9,832 / 8,679 / 8,762 | 29.2 / 34.1 / 32.9 | 47.3 / 45.9 / 53.1 | 322 / 344 / 331 | +72% |
| | PostgreSQL | 9,547 / 9,124 / 9,285 | 29.5 / 30.7 / 30.1 | 70.3 / 70.9 / 75.7 | 1,306 / 1,261 / 1,306 | |
| reads | `48f26e56` | 143,162 / 137,486 / 145,577 | 2.1 / 2.2 / 2.1 | 3.1 / 3.5 / 3.1 | 30 / 33 / 30 | |
| | `73034af7` | 134,863 / 133,390 / 140,973 | 2.1 / 2.2 / 2.1 | 3.9 / 3.9 / 3.7 | 36 / 37 / 34 | -6% |
| | PostgreSQL | 147,983 / 130,007 / 164,405 | 2 / 2.2 / 1.8 | 3.8 / 4.7 / 3.4 | 90 / 92 / 80 | |
| writes | `48f26e56` | 77,220 / 95,182 / 91,050 | 3.8 / 3.1 / 3.3 | 6.5 / 4.8 / 5.1 | 50 / 42 / 44 | |
| | `73034af7` | 86,942 / 84,217 / 86,734 | 3.3 / 3.5 / 3.4 | 5.9 / 5.7 / 5.4 | 45 / 45 / 42 | -5% |
| | PostgreSQL | 13,079 / 12,303 / 13,516 | 2.1 / 2.2 / 2.1 | 650.2 / 671.1 / 638.8 | 707 / 797 / 672 | |
| 100-databases | `48f26e56` | 153,282 / 126,583 / 155,098 | 19.5 / 22.3 / 19.3 | 28.4 / 50 / 27.5 | 57 / 66 / 54 | |
| | `73034af7` | 146,748 / 138,270 / 150,637 | 20.5 / 21.8 / 20 | 30 / 30.8 / 27.9 | 60 / 64 / 59 | -4% |

No transaction of either commit aborted in that table. Serializable PostgreSQL aborted 41.8 / 46.8 / 42.2% on application-3000,
17.2 / 17.1 / 17.4% on application-large and 46.9 / 45.2 / 42.6% on application-skewed.

## Worse

- **CPU for each request** is 17% higher on application-3000, which [buys lower latency](roofline.md#cpu-at-3000-commitss), and 20% higher on reads.
- **Reads** were slower than the release in every pair, by 3-6%. Writes and 100-databases were slower in two pairs each, with medians inside the release's ranges.
- **Against [3873faee](worker-threads-comparison.md)**, application-small is 17% slower and reads 10%. Those runs were on another virtual machine, and the cause was not investigated.
  `large` now serves 23% more than `small`, but mostly because `small` fell.
