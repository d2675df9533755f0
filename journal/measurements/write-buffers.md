# Write buffers against the last release

By median throughput, write buffers gain 49% on interactive orders and cost 29% on the skewed application load.
Under the handoff load, requests waited for seconds in all three runs, against one of three for the release.
The host was noisy, so small differences are inconclusive. The [causes](../decisions/transactions/hot-row.md) have since been fixed.

## Method

The release `48f26e56` and the write buffers of `b6859fa1` ran alternately on a fresh 32-core virtual machine (AMD EPYC),
three runs each, the release first. Each used its own release build of `tenure` and `tenure-bench`.
A run started a new cluster with `tenure up --gateways 2`, and ran the loads below on it in order, with 6 s windows.

Directly after a load, `scripts/bench-postgres` ran the same flags on a new PostgreSQL primary with two standbys, one of which
must flush each commit. Without `--isolation`, Tenure is serializable. PostgreSQL is serializable for the `application`
workload and read committed for the others.

`WINDOW` is `--duration 6 --warmup 2 --statements named`. `PEAK` is `WINDOW --rate peak --threads 8`.

| Load | Arguments of `tenure-bench` |
| --- | --- |
| handoff | `handoff --handoffs 8 --statements named` |
| application-3000 | `commit WINDOW --workload application --size large` |
| application-small | `commit PEAK --workload application --zipf 0.5 --size small` |
| application-large | `commit PEAK --workload application --zipf 0.5 --size large` |
| application-skewed | `commit PEAK --workload application --size large` |
| application-read-committed | `commit PEAK --workload application --zipf 0.5 --size large --isolation read-committed` |
| order | `interactive WINDOW --script order --round-trip-us 1000 --size large` |
| reads | `commit PEAK --workload reads --size large` |
| writes | `commit PEAK --size large` |
| 100-databases | `commit PEAK --databases 100 --sessions 3000 --keys 5000 --zipf 0.5 --size large` |

The host had other tenants. In total, the virtual CPUs waited 318, 168 and 133 s for it in the release's runs, and 250, 26 and 81 s
in the longer runs of `b6859fa1`. That bias favours `b6859fa1`.

## Medians

Commits/s: the median of three runs, and their range. No result was invalid, and every load that ran returned its figures.
The release has no `--isolation` flag.

| Load | `48f26e56` | `b6859fa1` | Change | PostgreSQL after `48f26e56` | PostgreSQL after `b6859fa1` |
| --- | ---: | ---: | ---: | ---: | ---: |
| application-3000 | 3,011 (2,444-3,020) | 3,019 (2,999-3,025) | +0% | 1,036 (842-1,120) | 938 (876-1,088) |
| application-small | 6,159 (5,094-6,478) | 5,345 (5,123-5,569) | -13% | not run | not run |
| application-large | 5,109 (4,937-5,481) | 5,014 (4,298-5,955) | -2% | 2,267 (1,598-2,845) | 2,395 (2,077-2,581) |
| application-skewed | 3,497 (3,482-3,502) | 2,496 (2,311-3,199) | -29% | 993 (730-1,245) | 959 (760-1,057) |
| application-read-committed | not run | 6,593 (5,298-6,903) | n/a | not run | 10,175 (5,329-11,650) |
| order | 4,721 (4,123-5,914) | 7,057 (6,761-8,267) | +49% | 6,073 (5,809-7,813) | 9,490 (9,257-9,609) |
| reads | 120,765 (108,718-121,476) | 135,360 (125,646-141,096) | +12% | 96,518 (87,758-146,569) | 135,339 (128,023-152,556) |
| writes | 91,693 (64,613-97,411) | 76,522 (67,970-85,867) | -17% | 10,145 (8,429-12,999) | 10,507 (7,505-12,784) |
| 100-databases | 141,921 (80,421-149,684) | 168,024 (157,787-180,985) | +18% | not run | not run |

Worse:

- **handoff:** the median longest wait rose from 78 to 4,389 ms, and the completion time from 94 to 154 ms. Control windows without a handoff
  have the same waits. That suggests a backlog at the offered 3,000 commits/s, but the cause was not investigated.
- **application-skewed:** every run is slower than every run of the release. Median CPU per commit rose from 766 to 1,065 µs.
- **application-3000:** the offered rate is sustained, but the median p99 rose from 8.7 to 18.8 ms. Both first runs were much worse:
  1,392 ms for the release, which also missed the rate, and 199 ms for `b6859fa1`.
- **writes, application-small and application-large:** the medians are lower, but within the release's ranges.
- PostgreSQL is faster by median on order and on application-read-committed.

Better:

- **order, reads and 100-databases:** every run is faster than every run of the release. But the unchanged PostgreSQL also gained 56% on order and
  40% on reads between the same two sets of runs. So these runs do not establish how much of the gains the code causes.

## Every run

Each cell is run 1 / run 2 / run 3.

| Load | Server | Commits/s | p50, ms | p99, ms | Server CPU per commit, µs | Aborts, % |
| --- | --- | ---: | ---: | ---: | ---: | ---: |
| application-3000 | `48f26e56` | 2,444 / 3,011 / 3,020 | 7.4 / 1.7 / 1.5 | 1,391.9 / 8.7 / 6.9 | 982 / 927 / 925 | not recorded |
| application-3000 | `b6859fa1` | 2,999 / 3,019 / 3,025 | 2.9 / 2 / 2 | 198.5 / 17.6 / 18.8 | 955 / 954 / 963 | not recorded |
| application-3000 | PostgreSQL after `48f26e56` | 842 / 1,120 / 1,036 | 4,742.4 / 1,833.1 / 2,210.8 | 5,045.3 / 2,662.7 / 2,922.8 | 3,838 / 3,383 / 3,593 | not recorded |
| application-3000 | PostgreSQL after `b6859fa1` | 938 / 876 / 1,088 | 3,543.9 / 4,228.4 / 1,838.6 | 4,041.8 / 4,615.6 / 3,031 | 3,735 / 3,961 / 3,448 | not recorded |
| application-small | `48f26e56` | 6,159 / 5,094 / 6,478 | 9.7 / 10.8 / 9.1 | 24.3 / 40.1 / 21.7 | 437 / 503 / 411 | not recorded |
| application-small | `b6859fa1` | 5,569 / 5,345 / 5,123 | 10.2 / 11 / 11.3 | 28.3 / 28.6 / 29.5 | 491 / 515 / 535 | not recorded |
| application-large | `48f26e56` | 4,937 / 5,109 / 5,481 | 11.9 / 11.4 / 10.8 | 31.1 / 29.5 / 27.2 | 501 / 486 / 440 | not recorded |
| application-large | `b6859fa1` | 5,014 / 5,955 / 4,298 | 11.3 / 9.7 / 11.3 | 36.4 / 23.6 / 57.1 | 541 / 438 / 606 | not recorded |
| application-large | PostgreSQL after `48f26e56` | 1,598 / 2,267 / 2,845 | 2.9 / 1.8 / 1.5 | 245.4 / 172 / 134.1 | 3,507 / 2,835 / 2,394 | not recorded |
| application-large | PostgreSQL after `b6859fa1` | 2,077 / 2,395 / 2,581 | 2 / 1.7 / 1.6 | 189.3 / 161.1 / 149.9 | 2,969 / 2,759 / 2,551 | not recorded |
| application-skewed | `48f26e56` | 3,497 / 3,502 / 3,482 | 2.4 / 2.2 / 2.1 | 681.8 / 696.9 / 657.3 | 777 / 766 / 761 | not recorded |
| application-skewed | `b6859fa1` | 2,496 / 3,199 / 2,311 | 3.4 / 2.3 / 3.5 | 848.4 / 518.8 / 1,026.9 | 1,065 / 860 / 1,134 | not recorded |
| application-skewed | PostgreSQL after `48f26e56` | 730 / 993 / 1,245 | 5.3 / 3.5 / 2.3 | 408.2 / 284.7 / 187.5 | 4,557 / 3,712 / 3,247 | not recorded |
| application-skewed | PostgreSQL after `b6859fa1` | 760 / 959 / 1,057 | 5 / 3.2 / 3 | 407.9 / 274.3 / 246.1 | 4,428 / 3,845 / 3,491 | not recorded |
| application-read-committed | `b6859fa1` | 5,298 / 6,903 / 6,593 | 10.9 / 7.9 / 8.4 | 29.4 / 18.9 / 20.9 | 543 / 422 / 440 | not recorded |
| application-read-committed | PostgreSQL after `b6859fa1` | 5,329 / 10,175 / 11,650 | 7.7 / 3.2 / 2.3 | 56 / 27.3 / 34.8 | 2,209 / 1,605 / 1,424 | not recorded |
| order | `48f26e56` | 4,123 / 4,721 / 5,914 | 72.5 / 62.5 / 50.3 | 96.7 / 91.4 / 69.8 | 538 / 491 / 368 | 0 / 0 / 0 |
| order | `b6859fa1` | 6,761 / 8,267 / 7,057 | 44 / 34.1 / 41.9 | 60 / 59.5 / 62.5 | 399 / 358 / 374 | 0 / 0 / 0 |
| order | PostgreSQL after `48f26e56` | 6,073 / 7,813 / 5,809 | 44.5 / 35.8 / 43.4 | 124.2 / 86 / 161.7 | 1,543 / 1,475 / 1,620 | 0 / 0 / 0 |
| order | PostgreSQL after `b6859fa1` | 9,490 / 9,609 / 9,257 | 29.5 / 29.3 / 30 | 68 / 67.2 / 72.3 | 1,300 / 1,298 / 1,327 | 0 / 0 / 0 |
| reads | `48f26e56` | 108,718 / 121,476 / 120,765 | 2.4 / 2.4 / 2.4 | 7.1 / 4.8 / 4.6 | 38 / 35 / 36 | not recorded |
| reads | `b6859fa1` | 135,360 / 141,096 / 125,646 | 2.1 / 2 / 2.4 | 3.8 / 3.6 / 3.8 | 32 / 33 / 34 | not recorded |
| reads | PostgreSQL after `48f26e56` | 96,518 / 87,758 / 146,569 | 2.7 / 3.1 / 1.9 | 9 / 8.3 / 4.2 | 91 / 113 / 82 | not recorded |
| reads | PostgreSQL after `b6859fa1` | 128,023 / 152,556 / 135,339 | 2.1 / 1.9 / 2.1 | 6 / 3.7 / 4.4 | 87 / 81 / 91 | not recorded |
| writes | `48f26e56` | 97,411 / 64,613 / 91,693 | 3.1 / 4.5 / 3.2 | 4.7 / 8.8 / 5.5 | 42 / 58 / 43 | not recorded |
| writes | `b6859fa1` | 67,970 / 85,867 / 76,522 | 4.1 / 3.4 / 3.8 | 9.3 / 6 / 7.6 | 53 / 45 / 47 | not recorded |
| writes | PostgreSQL after `48f26e56` | 10,145 / 8,429 / 12,999 | 2.5 / 3.4 / 2.1 | 881.4 / 1,030.8 / 679.8 | 847 / 938 / 775 | not recorded |
| writes | PostgreSQL after `b6859fa1` | 10,507 / 12,784 / 7,505 | 2.6 / 2.2 / 3.8 | 781.3 / 696.7 / 1,129.5 | 848 / 748 / 976 | not recorded |
| 100-databases | `48f26e56` | 149,684 / 141,921 / 80,421 | 20.1 / 21.1 / 35.5 | 31 / 29.8 / 76.2 | 56 / 60 / 92 | not recorded |
| 100-databases | `b6859fa1` | 180,985 / 157,787 / 168,024 | 15.7 / 19 / 17.7 | 26.1 / 27.9 / 26.7 | 52 / 58 / 54 | not recorded |

The handoff load, in ms, over the 8 handoffs of each run:

| Figure | `48f26e56` | `b6859fa1` |
| --- | ---: | ---: |
| Longest wait, median | 5,054.4 / 78 / 63.9 | 3,678.3 / 4,389.2 / 5,068.9 |
| Longest wait, maximum | 7,729 / 131.7 / 161.2 | 5,934.1 / 5,970.6 / 6,555.3 |
| Longest wait in a control window, median | 5,951.5 / 73.4 / 50.1 | 3,678.3 / 4,389.2 / 5,068.9 |
| Longest wait in a control window, maximum | 7,729 / 100.1 / 184.6 | 5,934.1 / 5,970.6 / 6,555.3 |
| Longest wait of a probe, median | 2,767.6 / 9.7 / 9.5 | 16.6 / 299 / 2,653.2 |
| Longest wait of a probe, maximum | 5,530.3 / 12.2 / 14.4 | 1,438.8 / 1,252.2 / 2,892.1 |
| Completion time, median | 143.2 / 92.5 / 94.4 | 154.4 / 165.2 / 151.2 |

## Not measured

- Hot-row increments.
- 300 handoffs. Each run had 8.
- Abort rates, except on order. `tenure-bench commit` reports no `abort_fraction`, and neither its error counts nor the handoff load's
  `abort_fraction` were kept. These rates are unknown, not zero.
- Any commit after `b6859fa1`.

## A first look at the skewed load

One run of 4 s each, on an idle 32-core machine, with `d4ad6a18`. The cost vanishes under `optimistic`, which points to `hybrid`'s read locks on the hottest row.

| Commits/s at peak | `48f26e56` | `d4ad6a18` |
| --- | ---: | ---: |
| application-skewed | 3,909 | 3,561 |
| The same with `--concurrency-control optimistic` | 3,906 | 3,873 |
| `--workload transactions --keys 1 --sessions 30`: one row, updated with `RETURNING` | 427 | 463 |

On three zones, beside another cluster's test, 10 handoffs at 3,000 commits/s had a median longest wait of 8.7 s, against 11.2 s without one. At 1,500 commits/s
they had 64 ms against 55, and probes 13 ms. Both histories were valid, with no client error.
