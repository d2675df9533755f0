# What a commit costs outside the engine

An `application` commit at 3,000/s takes about 1,050 µs in all roles. **The target of 300 is missed,** and the writer's thread is still saturated at that rate.

## Counts

Three alternating runs of 8 s on an otherwise idle 32-core virtual machine, without LTO. `7522ecaa` has [the standby acceptor and the syncing thread's replies](../decisions/log/standby-acceptor.md),
the hashed sessions below, and features such as statement statistics. Counts are from `perf stat` over 2 s of each run. A run that falls behind batches more, and has lower ones.

| For each commit | `fdf59cc0` | `7522ecaa` |
| --- | --- | --- |
| All roles, µs | 1,103 / 1,025 / 1,100 | 1,067 / 1,000 / 1,049 |
| Acceptors, µs | 344 / 287 / 334 | 269 / 223 / 264 |
| Their system calls | 17.5 / 18.9 / 12.1 | 11.2 / 9.1 / 10.6 |
| Their context switches | 8.1 / 8.6 / 5.7 | 5.6 / 4.6 / 5.3 |
| Their syncs | 1.31 / 1.39 / 0.92 | 1.10 / 0.91 / 1.07 |
| Gateways, µs | 375 / 355 / 385 | 411 / 392 / 401 |
| Their sends, receives, polls and context switches (medians) | 8.6, 6.9, 5.2, 4.6 | 8.7, 7.0, 5.3, 4.5 |
| Compute, µs | 350 / 348 / 350 | 353 / 350 / 351 |
| Its sends, receives and polls (medians) | 4.1, 3.7, 0.9 | 3.6, 3.4, 0.9 |
| p50, ms | 2.2 / 3.1 / 2.4 | 2.2 / 3.2 / 2.2 |
| p99, ms | 21 / 99 / 99 | 22 / 396 / 16 |
| Peak of autocommit writes, 3 s | 59,062 / 65,427 / 51,747 | 62,101 / 50,118 / 68,891 |
| Peak of point reads, 2 s | 113,256 / 109,592 / 108,469 | 101,705 / 117,423 / 100,043 |

Gateways became 7% more expensive. In a profile, statement statistics have 3.6% of their CPU under `application`, a third of it for redacting texts, and 1.2% at the peak of
reads. The rest has no known cause.

## Roofline

This is an estimate from the [11 µs of a bare server's request](../decisions/engine/request-cpu.md#the-floor) at saturation, and the [110 µs of an append with its own sync](../decisions/log/acceptor-journal.md).

| Part | µs |
| --- | ---: |
| About 5.3 round trips of clients | 58 |
| 3.5 exchanges of the writer, at both ends | 77 |
| 1.07 syncs | 118 |
| SQLite | 35 |
| Sum | 288 |

So the target leaves nothing for Tenure's own code, or for a gateway's wakeups, unless commits wait longer to share syncs and messages. A gateway takes about 75 µs for a request
at this rate and 26 at the peak of reads, since here it sleeps after nearly each one. The kernel has 53% of that, 20 of them in waking and switching threads. Tokio has 5%, and no other module 3%.

## Kept: hashed sessions and boxed replies

The writer searched a B-tree of sessions five times for each request, and its gate copied each reply six times. Two or three clusters ran at the same time on that machine, three times for 3 s.
The two changes were not measured apart.

| Peak | Before | After |
| --- | --- | --- |
| `application`, Zipf 0.5 | 3,913 / 4,005 / 4,102 | 4,230 / 4,446 / 4,281 |
| Point reads | 100,873 / 105,639 / 104,137 | 105,492 / 108,131 / 106,751 |
| Autocommit writes | 56,978 / 66,605 / 64,949 | 62,856 / 68,871 / 63,138 |

## Not kept

Figures are without and then with the option, for `application` at 3,000/s unless a load is named. *Busy* is a single simultaneous pair on a machine that compilers were using.

| Option | Result |
| --- | --- |
| Acceptors sync on their network thread even while rounds are frequent | Their µs at the skewed peak: 184 / 178 / 193, and 146 / 148 / 142. Its p50: 3.6 ms in each run, and 4.0 / 3.2 / 4.3. Every read would wait for syncs again, which costs more on a slower disk |
| A second thread writes the replies that precede a turn's statements | Compute: 330 / 317 / 351 µs, and 394 / 395 / 369. Peak of reads: 118,400 / 125,671 / 110,931, and 104,900 / 117,449 / 114,340 |
| One thread in each gateway | Gateways: 374 and 294 µs in the one undisturbed pair, and 473 and 371 at 1,500/s (busy). **This is the largest gain left.** Sessions would have to move between threads with the load, and a lease can pass only to a holder with a higher number, so they could spread but never return |
| Four threads in each gateway | Peak of reads: 111,241 / 112,158, and 96,701 / 112,234. The writer's thread is the limit |
| A gateway sleeps until 150 µs after its last wakeup | Gateways: 376 / 374 µs, and 428 / 452. The sleep is one more wakeup |
| A round without records waits for the previous one | Acceptors: 254 / 252 µs, and 251 / 260 |
| The program's text in huge pages | Within 4% in every role, at 1,500/s and at the peak of reads (busy). TLB misses had been the guess for the flat, slow profile |
| A round starts before the statements that it confirms run | Not built. It would save a turn of latency under a lock, but a writer that is paused in between could show old rows with a current `now()` |
| Unix sockets between the nodes of one machine | Not built. A fleet would gain nothing |

## Faults at the peak

`7522ecaa` on a busy machine, one run of 10 s each. Every node of the role in turn was paused for 1 s, or killed and started again after 1 s. Every history was valid, and no client had an error.

| Fault | Load | Commits/s | p99, ms | Longest, ms |
| --- | --- | ---: | ---: | ---: |
| Acceptors paused | Writes, unnamed statements | 52,230 | 13 | 58 |
| | `application`, Zipf 0.5 | 3,540 | 49 | 100 |
| Acceptors killed | Writes with literals, TLS between nodes | 41,232 | 16 | 31 |
| | `application`, Zipf 0.5, unnamed statements | 4,612 | 29 | 98 |
| Page servers paused | Writes | 45,107 | 15 | 31 |
| Page servers killed | Writes | 44,932 | 14 | 29 |

There, `pgbench` with 100 sessions on one gateway made 47,517 point reads/s with prepared statements, 38,370 with those over TLS, 41,491 with unnamed ones and
44,393 with the simple protocol, in one run of 3 s each.
