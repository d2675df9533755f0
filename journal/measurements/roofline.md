# What separates each speed target from its roofline

Results are those of [3873faee](worker-threads-comparison.md) on an idle machine, unless a row says otherwise. Handoffs have [their own entry](three-hundred-handoffs.md).
Rooflines are estimates. They count the thread that limits the rate, with only its system calls and its time in statements and pages from the profiles below.

| Target | Result | Limit | Roofline | What is left |
| --- | --- | --- | --- | --- |
| `application` at Zipf 0.5: 15,000/s, and twice PostgreSQL's `READ COMMITTED` (25,800/s) | 7,400-7,900/s, 0.6 times. **Missed** | The writer's thread, 130 µs | 74 µs, or 13,500/s. SQLite alone, with warm caches, takes 35 µs | Both targets need several threads for one database's writes |
| `order`: twice PostgreSQL (18,500/s) | 8,800/s. **Missed** | The same, 113 µs | 54 µs, or 18,400/s | All locking, validation and request handling would have to be free |
| Point reads: twice PostgreSQL (316,000/s) | 150,000/s. **Missed** | Four gateway threads at 22 µs, and the writer's at 7 | A bare server's 11 µs allow four threads 360,000/s | Six gateways reach 212,000-225,000/s. Beyond that, decoding and the output gate would have to leave the writer's thread |
| Autocommit writes: ten times PostgreSQL (134,000/s) | 90,000/s, 6.7 times. **Missed** | The writer's thread, 11 µs | 6.5 µs, or 153,000/s | Four fifths of decoding and request handling |
| 300 µs for a commit at 3,000/s | 1,050 µs. **Missed** | Wakeups and syncs that few commits share | [288 µs](commit-wakeups.md#roofline) | See below |
| `large` serves more than `small` | The same peak. **Missed** | A writer has one thread at every size | | A size adds cache, a less shared thread, and [workers](../decisions/engine/worker-threads.md#results). With 1.5 million rows, `large` [served](interfaces-and-faults.md) 1.1 to 2.6 times as much |
| 98% of commits beside a repeated long query | 96 / 110 / 99 / 102 / 99 / 96% on `2b792234` and a build just after. **Met in the median** | | 100% | That query took 38-53 ms, not the target's 80 |
| A neighbour's p99 within twice its quiet one | 0.90-1.09 times in those six runs. **Met** | | | |

## The writer's thread

Percent of compute's samples at each peak of `a0da4548`, in one profile of 3 s on an overloaded machine. Reads include their workers.

| Part | `application`, `READ COMMITTED` | `order` | Writes | Reads |
| --- | ---: | ---: | ---: | ---: |
| System calls | 11 | 12 | 18 | 24 |
| Statements in SQLite, with their row locks and buffers | 21 | 27 | 25 | 23 |
| Copying pages into SQLite | 14 | 0 | 5 | 10 |
| Applying buffers | 7 | 6 | 6 | |
| Diffing and publishing pages | 4 | 3 | 5 | |
| Decoding and encoding messages | 5 | 6 | 9 | 11 |
| Sessions, plans, validation, releasing locks, the gate and scheduling | 38 | 45 | 32 | 32 |

No function of the last row has over 1.2% under `order`. The machine has no hardware counters. Callgrind counted roughly 20,000 instructions for a read that takes 13 µs
there, so the thread mostly waits for memory. A page copy takes it 0.1 µs from its cache and 1 µs from memory, and two fifths of all copying time is on the first load.

These changed nothing beyond the noise, which was about 15% even on the idle machine:

| Attempt | Upper bound from the profile |
| --- | --- |
| No update of the LRU order on a hit, and no zeroing of SQLite's buffer before a copy | 4% of the writer |
| 256 or 5,000 pages in a connection's cache | The misses only move |
| A link yields after 16 messages instead of 64 | |
| Totals for 1,024 statements instead of 256, so that `application` evicts none | Statistics and all lexing took 2.3% of the gateway before, and 2.1% after |

## CPU at 3,000 commits/s

It is 14% above the 921 µs of 48f26e56, whose p50 was 2.0 ms and p99 15 ms. **That regression remains,** because it is mostly the price of lower latency: the writer's thread never sleeps at this rate, so
a faster turn has fewer requests, and acceptors sync on a second thread so that they can confirm a term meanwhile. Three alternating runs of 3 s on an idle machine:

| Option | All roles, µs | p50, ms | p99, ms |
| --- | --- | --- | --- |
| As it is: gateways 385, compute 329, acceptors 308 | 1,035 / 1,061 / 1,034 | 2.0 / 1.4 / 1.3 | 11 / 5.3 / 5.1 |
| The writer polls at most every 500 µs | 827 / 822 / 891 | 2.2 / 2.1 / 3.1 | 16 / 13 / 247 |
| Acceptors always sync on their network thread | 967 / 945 / 960 | 2.0 / 1.5 / 2.2 | 13 / 6.6 / 20 |
| Only those that get a batch less often than every 1.5 ms do, such as the standby | 1,038 / 1,050 / 1,016 | 1.9 / 1.3 / 1.5 | 8.8 / 4.8 / 6.6 |
| No replies ahead of a turn's statements | 1,057 / 1,050 / 1,036 | 1.6 / 1.7 / 2.1 | 7.1 / 7.9 / 15 |
| One thread in each gateway | 983 / 964 / 978 | 1.4 / 1.2 / 1.2 | 4.8 / 4.3 / 4.0 |

So at about the release's latency, a commit is 10% cheaper than there. None was kept. The hottest row's queue decides the handoff wait, and each added delay lengthens it.
Confirming a round just before a sync on the network thread saved 4-6% and added 9-16% to the p50, in four simultaneous pairs at 1,500/s on a busy machine.

One gateway thread improves both figures, but halves a gateway's capacity unless sessions move with the load. A lease passes only to a shard with a higher number, so a pool's sessions
could spread at its first burst and never return. Moving both ways needs a change of the lease protocol, for a tenth of a core on each gateway. That was not built.
