# The main job with executors, and queries with the optimizer

92af5969 and 57d5a23b ran alternately on an idle 32-core virtual machine, through `scripts/bench-writer` with windows of 3 s, 600 sessions and two gateways.
Cells have commits a second in the three runs. Every history was valid. PostgreSQL 18 with two standbys ran on another such machine with 300 sessions, so its column is no paired figure.

| Load | 92af5969 | 57d5a23b | PostgreSQL | Target |
| --- | --- | --- | --- | --- |
| `application` at Zipf 0.5 on `large` | 7,713 / 6,792 / 7,543 | 15,073 / 14,774 / 13,173 | 15,807 / 14,541 / 16,830 at `READ COMMITTED` | 28,000 |
| Its CPU of all roles, µs a commit | 329 / 352 / 328 | 450 / 437 / 464 | 1,172 / 1,250 / 1,110 | |
| At `READ COMMITTED`, with 950 sessions | | 17,654 / 16,077 / 16,587 | | 28,000 |
| On `small` | 6,808 / 6,959 / 7,582 | 7,691 / 6,015 / 6,213 | | No slower |
| Its p99, ms | 35 / 35 / 29 | 51 / 76 / 78 | | |
| At Zipf 1, with 300 sessions | 4,710 / 4,128 / 4,123 | 4,312 / 4,328 / 4,319 | | 5,000 |
| Its CPU, µs | 666 / 717 / 720 | 909 / 861 / 864 | | |
| CPU at 3,000 commits/s, µs | 1,098 / 1,033 / 1,072 | 1,040 / 1,053 / 1,010 | | 600 |
| `order` | 7,004 / 6,147 / 8,090 | 12,139 / 13,407 / 11,720 | 9,418 / 8,970 / 9,379 | Twice PostgreSQL |
| `orm` | 2,486 / 2,189 / 2,405 | 2,569 / 2,491 / 2,903 | 4,497 / 4,434 / 4,553 | The same |
| Point reads | 165,133 / 148,187 / 153,296 | 148,830 / 158,820 / 160,006 | 172,614 / 162,090 / 182,039 | The same |
| Their CPU, µs | 34 / 37 / 36 | 50 / 46 / 48 | 81 / 82 / 76 | |
| Autocommit writes | 86,157 / 83,633 / 90,098 | 75,257 / 77,689 / 78,291 | 13,544 / 13,452 / 14,291 | Ten times |

**`large` now serves twice what 92af5969 does, and 2.4 times `small` by the medians.** That is PostgreSQL's rate, and half of the target.

- Autocommit writes lost 10%, `small` was slower in two of three runs, and the hot row costs a quarter more CPU. None of that has been profiled.
  Candidates are the gateways' further threads, the removal of the write thread, and the statement counters, which are always on.
- `orm` has a p99 of 2 s and 2-3% aborts on both builds, so it probably waits for locks and not for the thread.

## Each mechanism by itself

| `application` on 57d5a23b | Commits/s | CPU, µs |
| --- | --- | --- |
| Defaults | 15,073 / 14,774 / 13,173 | 450 / 437 / 464 |
| `TENURE_EXECUTORS=0` | 7,190 / 6,693 / 6,139 | 361 / 389 / 402 |
| With the [link thread](../decisions/engine/link-thread.md) | 16,734 / 15,467 / 12,974 | 496 / 522 / 580 |

## What stands in the way

The writer's thread is still the limit, at about 68 µs a commit where the target leaves 36. In a profile of an earlier build with executors, on a busy machine, the engine's request and commit paths had 48%
(a quarter of it for waking executors, which has since been reduced), locks, buffers and the commit index 21%, the page cache 9%, and the state machine, transport and system calls 18%.

## Queries

57d5a23b beside PostgreSQL 18, without `ANALYZE`. The two suites ran at the same time, on 16 cores each. No result differed. The first column is from an earlier measurement.

| Time over PostgreSQL's | 92af5969 | 57d5a23b | Target |
| --- | --- | --- | --- |
| 94 application queries: geometric mean | 7.0 | 1.3 / 1.5 / 1.3 | 1.0 |
| Those at 10 times or more | 31 | 2 / 3 / 3 | None |
| The worst, an update beside a large value | | 58 / 73 / 58 | |
| TPC-H at scale 0.2: geometric mean; worst | 2.4; Q19 did not finish | 1.0 / 1.1 / 1.1; 4 | 1.5; 10 |

The optimizer was developed against both suites.
