# Interfaces, database sizes and faults at the peak

`a0da4548` on a 32-core virtual machine that **compilers kept overloaded**, so rates are a third to a half of an idle one's, and differences below 15% between consecutive runs are noise.
The worst gap was a database larger than its cache, which [has since narrowed](../decisions/engine/read-misses.md). The next is TLS.

## Protocols and sizes

`pgbench` with 64 sessions on one gateway, uniform keys and a check of each returned id. A transaction is `BEGIN`, that update, that read and `COMMIT`.
Cells are the µs of all roles in three alternating runs of 3 s, logins included, and then the median rate in thousands a second.

| Rows, node | Protocol | Read | Update | Transaction |
| --- | --- | --- | --- | --- |
| 10,000, `small` | Named | 59 / 41 / 50; 34.7 | 81 / 83 / 80; 18.9 | 254 / 263 / 233; 6.8 |
| | Unnamed | 59 / 54 / 53; 34.4 | 78 / 89 / 75; 20.0 | 214 / 321 / 264; 6.8 |
| | Simple | 51 / 54 / 44; 31.6 | 58 / 92 / 89; 17.7 | 263 / 281 / 271; 7.0 |
| | Named, TLS | 45 / 64 / 67; 29.1 | 85 / 86 / 97; 17.7 | 292 / 387 / 358; 5.4 |
| 1.5 million, `large` | Named | 52 / 51 / 54; 31.2 | 86 / 89 / 88; 17.0 | 284 / 294 / 302; 5.4 |
| 1.5 million, `small`, which cannot cache them | Named | **214 / 125 / 142; 12.0** | 162 / 194 / 174; 10.8 | 408 / 486 / 349; 4.7 |

`tenure-bench commit --rate peak --zipf 0.5`, in one run of three simultaneous clusters, took these µs:

| `--statements` | `application` | `writes` | `reads` |
| --- | ---: | ---: | ---: |
| `named` | 574 | 60 | 40 |
| `unnamed` | 452 | 63 | 41 |
| `literal` | 467 | 64 | 42 |

Named statements cost more under `application`, because each of 300 new sessions prepares 600 of them, in a round trip each.

## Faults

The clusters of one load ran at the same time, three times for 12-14 s. Each node of the role in turn was killed and restarted, or paused for 1 s, 3 s apart.
Every history was valid, and no client had an error.

| Load | Fault | Thousands/s | p99, ms | Longest, ms |
| --- | --- | --- | --- | --- |
| `application`, Zipf 0.5 | None | 2.96 / 3.04 / 3.88 | 62 / 69 / 48 | 153 / 153 / 118 |
| | Acceptors killed | 2.79 / 2.87 / 3.77 | 70 / 73 / 48 | 161 / 141 / 123 |
| | Acceptors paused | 2.94 / 3.10 / 3.77 | 63 / 72 / 49 | 139 / 166 / 103 |
| | Page servers killed | 2.97 / 3.19 / 3.76 | 63 / 63 / 51 | 152 / 127 / 121 |
| | Page servers paused | 2.90 / 3.10 / 3.78 | 63 / 69 / 52 | 134 / 153 / 158 |
| `writes` | None | 40.0 / 37.1 / 32.7 | 18 / 26 / 19 | 110 / 97 / 34 |
| | Acceptors killed | 39.1 / 36.7 / 33.6 | 17 / 27 / 19 | 113 / 122 / 34 |
| | Acceptors paused | 39.4 / 36.3 / 33.5 | 18 / 28 / 19 | 111 / 144 / 32 |
| | Page servers killed | 38.8 / 36.5 / 32.7 | 19 / 24 / 19 | 111 / 99 / 42 |
| | Page servers paused | 38.6 / 36.0 / 33.7 | 18 / 25 / 19 | 122 / 101 / 32 |
| `reads` of 700,000 rows on `small` | None | 26.5 / 21.7 / 21.2 | 26 / 32 / 30 | 58 / 127 / 42 |
| | Page servers killed | 25.0 / 21.4 / 19.9 | 29 / 33 / 34 | 52 / 74 / 99 |
| | Page servers paused | 25.3 / 20.7 / 20.0 | 30 / 36 / 33 | 167 / 166 / 74 |
