# Runs that are newer than the published figures

An idle 32-core virtual machine, unless noted. PostgreSQL 15 has two standbys, and PgBouncer 1.24 under pgbench.

| Three alternating runs | `baseline` | `6a3dced` | PostgreSQL |
| --- | --- | --- | --- |
| p50 ms at 3,000/s | 0.98 / 1.06 / 0.92 | 1.08 / 1.09 / 0.86 | 1.56 / 1.59 / 1.49 |
| One database, commits/s | 77,002 / 65,583 / 68,565 | 69,376 / 71,397 / 85,385 | 21,971 / 16,745 / 20,360 |
| Point read, CPU µs: **a regression, not traced** | 24.2 / 26.5 / 26.5 | 30.3 / 29.7 / 29.4 | 136 / 129 / 123 |
| 100 databases (PostgreSQL: 30) at peak, CPU µs | 70.2 / 73.4 / 58.3 | 58.6 / 52.4 / 56.4 | 461 / 421 / 369 |
| 100 databases at 150,000/s, CPU µs | 108 / 104 / 107 | 110 / 106 / 106 | |

| 300 handoffs for each policy | Median of each run, ms | p99 of all, `pin` / `migrate` | Maximum |
| --- | --- | --- | --- |
| `6a3dced`. PostgreSQL's p99 also doubled in the first run | 9.1-9.4, then 3.5-3.9 | 88 / 38 | 148 |
| `6a6898a` | 3.9-4.1 | 7.9 / 8.8 | 19.8 |

At `6a6898a`, 4,000 wakes in 30 s had a p50 of 8.88 / 8.80 / 8.90 ms and a p99 of 13-14 ms. At 2.6 ms, one window of
`hybrid` committed 14,545 inserts, 4,835 orders and 4,771 tpcb transactions a second, and PostgreSQL 1,271 tpcb.

Two runs of 30 minutes used `556d9b8` on a shared machine:

- `soak` at 60,000/s on 18 cores and a real disk verified 108 million commits, with a write amplification of 1.54.
  Acceptor disk stayed at 432-760 MiB. The p99 was 17-115 ms, except in minutes 14 to 20, when the machine was
  88-96% busy and it was 207-1,603 ms.
- `soak --rate peak` with eight busy loops on four cores, at 99-100% CPU with the data in memory, had no false failover.
