# Against the baseline and PostgreSQL 18

The [baseline](baseline.md) 2a4aadb and a0da4548 ran alternately, three times each, on a 32-core AMD EPYC virtual machine that ran nothing else. Each used its own
`tenure-bench`, with two gateways, 300 sessions, named statements, `--size large` and windows of 4 s. PostgreSQL 18.6 from conda-forge ran each load directly after a0da4548,
through `scripts/bench-postgres`. Every history was valid.

**The host was busy.** The virtual CPUs waited for it for 85, 0.1 and 0.4 s in the baseline's runs, and for 481, 83 and 82 s in the others, which include PostgreSQL's loads. So the first pair says little.

Cells have the three runs in order.

| Load | Figure | 2a4aadb | a0da4548 | PostgreSQL 18.6 |
| --- | --- | --- | --- | --- |
| Eight handoffs under `writes` at 3,000/s | Median longest wait, ms | 7.1, 2.9, 4.3 | 23.4, 3.8, 4.5 | |
| | The same without a handoff | 7.3, 2.9, 2.8 | 21.5, 3.6, 2.8 | |
| `writes` at 3,000/s | p50, ms | 3.1, 1.1, 1.0 | 8.7, 1.1, 1.9 | 14, 1.7, 2.9 |
| | CPU, µs | 519, 511, 483 | 551, 522, 585 | 1,006, 771, 724 |
| `writes` at the peak | Per second | 24,165, 75,035, 76,723 | 22,192, 82,598, 64,395 | 2,508, 12,878, 8,151 |
| | CPU, µs | 87, 44, 43 | 103, 44, 55 | 1,254, 749, 851 |
| `reads` at the peak | Per second | 72,307, 167,369, 128,061 | 65,678, 142,582, 128,857 | 82,318, 118,051, 117,115 |
| | CPU, µs | 43, 25, 31 | 58, 38, 40 | 106, 89, 94 |
| `transactions --zipf 0.5` at the peak | Per second | 195, 858, 656 | 8,575, 15,167, 15,281 | 12,946, 12,903, 20,959 |
| | CPU, µs | 4,331, 1,275, 1,724 | 350, 203, 218 | 796, 839, 655 |

Interactive transactions are 18 to 44 times as fast as on the baseline. Autocommit statements are no faster, and a point read takes about a third more CPU.
