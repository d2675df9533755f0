# The fixed hot row against the last release

The handoff load no longer falls behind, and its waits have halved. Autocommit writes are a third slower than in the release, and a commit at 3,000/s takes 22% more CPU.
No throughput target is met.

## Method

That of the [comparison of write buffers](write-buffers.md#method), with windows of 4 s. `bd121d6f` has the changes to the [hot row](../decisions/transactions/hot-row.md) and the
[writer's CPU](../decisions/engine/writer-cpu.md), and the output gate's separate confirmations.

The virtual CPUs waited 20, 109 and 4 s for the host in the release's runs, and 506, 4 and 54 s in those of `bd121d6f`. That bias favours the release.
The last four loads of the first run of `bd121d6f` were disturbed, as PostgreSQL's figures there show.

## Every run

Each cell is run 1 / run 2 / run 3. Every history was valid.

| Handoff load, 8 handoffs, in ms | `48f26e56` | `bd121d6f` |
| --- | ---: | ---: |
| Longest wait, median | 199 / 11,746 / 187 | 94 / 77 / 90 |
| Its maximum | 657 / 19,341 / 308 | 128 / 638 / 185 |
| Without a handoff, median | 139 / 12,876 / 197 | 66 / 69 / 95 |
| Its maximum | 657 / 19,341 / 270 | 122 / 715 / 185 |
| Longest wait of a probe, median | 31 / 9,927 / 15 | 7.2 / 8.1 / 8.8 |
| Its maximum | 67 / 16,386 / 27 | 10.5 / 11.5 / 11.5 |
| Completion time, median | 115 / 174 / 101 | 117 / 138 / 134 |

| Load | Server | Commits/s | p50, ms | p99, ms | Server CPU per commit, µs | Change of the median rate |
| --- | --- | ---: | ---: | ---: | ---: | ---: |
| application-3000 | `48f26e56` | 3,040 / 2,868 / 3,023 | 2.3 / 12 / 2.2 | 134 / 832 / 18 | 943 / 928 / 926 | |
| application-3000 | `bd121d6f` | 3,018 / 3,025 / 3,018 | 1.6 / 1.4 / 1.8 | 6.4 / 6.2 / 8.8 | 1,135 / 1,118 / 1,128 | 0% |
| application-3000 | PostgreSQL after `48f26e56` | 974 / 864 / 883 | 2,360 / 3,209 / 2,930 | 2,784 / 3,583 / 3,367 | 3,802 / 4,143 / 3,926 | |
| application-3000 | PostgreSQL after `bd121d6f` | 1,062 / 808 / 819 | 1,448 / 3,425 / 3,510 | 2,058 / 3,749 / 3,861 | 3,551 / 4,169 / 4,131 | |
| application-small | `48f26e56` | 5,413 / 4,770 / 4,920 | 11 / 12 / 12 | 26 / 33 / 27 | 508 / 586 / 527 | |
| application-small | `bd121d6f` | 6,353 / 5,535 / 5,376 | 9.0 / 11 / 11 | 23 / 24 / 26 | 472 / 519 / 551 | +12% |
| application-large | `48f26e56` | 5,112 / 2,845 / 4,931 | 11 / 24 / 12 | 27 / 51 / 28 | 510 / 811 / 514 | |
| application-large | `bd121d6f` | 6,040 / 4,992 / 4,643 | 9.5 / 12 / 13 | 24 / 30 / 32 | 461 / 548 / 589 | +1% |
| application-large | PostgreSQL after `48f26e56` | 2,265 / 1,787 / 2,239 | 1.9 / 2.5 / 1.8 | 169 / 214 / 176 | 2,935 / 3,267 / 2,892 | |
| application-large | PostgreSQL after `bd121d6f` | 2,439 / 2,097 / 1,933 | 1.7 / 2.0 / 2.1 | 162 / 190 / 193 | 2,751 / 3,087 / 3,217 | |
| application-skewed | `48f26e56` | 3,103 / 2,959 / 3,300 | 2.6 / 3.6 / 2.8 | 607 / 783 / 778 | 863 / 926 / 839 | |
| application-skewed | `bd121d6f` | 3,467 / 3,395 / 3,244 | 2.6 / 2.4 / 2.7 | 726 / 692 / 900 | 919 / 962 / 969 | +9% |
| application-skewed | PostgreSQL after `48f26e56` | 1,054 / 855 / 939 | 3.2 / 4.0 / 3.6 | 251 / 322 / 276 | 3,693 / 4,163 / 3,788 | |
| application-skewed | PostgreSQL after `bd121d6f` | 1,021 / 846 / 925 | 3.4 / 4.6 / 3.8 | 242 / 345 / 294 | 3,659 / 4,048 / 4,039 | |
| application-read-committed | `bd121d6f` | 7,187 / 5,390 / 6,567 | 7.4 / 10 / 8.3 | 18 / 23 / 20 | 448 / 548 / 487 | |
| application-read-committed | PostgreSQL after `bd121d6f` | 12,308 / 12,406 / 10,871 | 2.5 / 2.3 / 3.4 | 23 / 27 / 21 | 1,402 / 1,452 / 1,511 | |
| order | `48f26e56` | 4,994 / 4,927 / 5,491 | 58 / 60 / 54 | 95 / 84 / 79 | 457 / 471 / 413 | |
| order | `bd121d6f` | 4,482 / 6,853 / 5,973 | 67 / 44 / 50 | 98 / 60 / 70 | 555 / 407 / 476 | +20% |
| order | PostgreSQL after `48f26e56` | 8,953 / 8,952 / 9,039 | 31 / 32 / 31 | 81 / 72 / 80 | 1,359 / 1,362 / 1,354 | |
| order | PostgreSQL after `bd121d6f` | 2,787 / 8,919 / 8,517 | 100 / 31 / 33 | 226 / 77 / 75 | 2,325 / 1,428 / 1,429 | |
| reads | `48f26e56` | 128,317 / 158,090 / 138,404 | 2.3 / 1.8 / 2.1 | 3.7 / 3.1 / 3.9 | 35 / 30 / 33 | |
| reads | `bd121d6f` | 28,343 / 126,216 / 117,618 | 9.4 / 2.3 / 2.5 | 28 / 3.9 / 4.3 | 83 / 34 / 37 | -15% |
| reads | PostgreSQL after `48f26e56` | 134,208 / 170,415 / 147,098 | 2.1 / 1.7 / 2.0 | 4.5 / 3.2 / 3.8 | 90 / 70 / 96 | |
| reads | PostgreSQL after `bd121d6f` | 54,222 / 154,853 / 112,926 | 4.4 / 1.9 / 2.5 | 19 / 3.7 / 5.5 | 134 / 87 / 105 | |
| writes | `48f26e56` | 106,304 / 112,101 / 92,424 | 2.7 / 2.6 / 3.1 | 4.5 / 4.2 / 5.8 | 41 / 39 / 45 | |
| writes | `bd121d6f` | 34,512 / 75,390 / 70,294 | 8.1 / 3.9 / 4.2 | 19 / 6.8 / 7.4 | 83 / 50 / 55 | -34% |
| writes | PostgreSQL after `48f26e56` | 14,463 / 15,050 / 12,592 | 1.9 / 1.8 / 2.2 | 591 / 557 / 681 | 690 / 673 / 774 | |
| writes | PostgreSQL after `bd121d6f` | 2,912 / 12,794 / 12,493 | 10 / 2.2 / 2.3 | 2,485 / 676 / 695 | 1,320 / 754 / 833 | |
| 100-databases | `48f26e56` | 204,443 / 174,543 / 172,359 | 14 / 17 / 16 | 24 / 25 / 26 | 45 / 49 / 51 | |
| 100-databases | `bd121d6f` | 44,064 / 172,029 / 132,996 | 66 / 17 / 23 | 129 / 26 / 31 | 130 / 54 / 66 | -24% |

No transaction of `bd121d6f` aborted in the loads of that table. Serializable PostgreSQL aborted 43-47% on application-3000, 15-18% on application-large and 36-45% on application-skewed.
The release reports aborts only for order, where it had none. [Earlier runs](../decisions/transactions/hot-row.md#results) have its other loads' aborts, those of the handoff load, and hot-row increments.

## Worse, without a known cause

- **writes and reads** were also 12% and 20% slower in those earlier runs, so the host does not explain all of it.
- **application-3000** took 934-948 µs in those runs, against the release's 891-927. The new output gate is among the changes since, and was not measured here by itself.
- **The completion time** of a handoff was longer in both series.
