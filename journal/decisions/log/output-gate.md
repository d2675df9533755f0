# What a reply waits for

## Problem

Every reply waited 0.5-1.1 ms at the output gate while its transaction held locks. The gate was one queue, each reply waited for the head
of the log, and acceptors confirmed a term only after their sync, which also blocked their network thread.

## Method

Clusters ran at the same time on one 32-core virtual machine, for 4 s, each with its own `tenure-bench`. **Compilers were using all of
it** (load average 25 to 85), so rates are a third or less of an idle machine's, and only the two figures of a pair compare. Differences
below about 10% are within the noise. None of this has been repeated on an idle machine, or beside PostgreSQL.

## Kept

| Change | Load | Without, with |
| --- | --- | --- |
| A reply waits for the commits that changed what it read or locked, and not for its whole snapshot | `application` at 1,000/s, p50 ms | 5.6, 4.6; 16.9, 12.1 |
| | Its peak, with four clusters on one disk | 725, 787; 691, 843 |
| Acceptors sync on another thread while rounds are frequent | `application` at 1,000/s, p50 ms | 4.3, 4.6; 2.8, 2.3 |
| | At 2,000/s, which saturated, commits/s | 1,168, 1,494 |
| | **Its cost:** acceptors' µs for each commit, at 1,000/s and saturated | 444, 576; 545, 774; 252, 271 |
| Released replies are written before the turn's statements run | `application` peak | 1,855, 1,974; 1,772, 1,898; 787, 853; 843, 717 |
| | `order` | 3,130, 3,027; 2,728, 3,036 |

Three more changes have no measurement of their own: acceptors confirm a round before its sync, replies of different sessions pass each
other, and a transaction that only reads needs one round for each snapshot. A commit asks for no round, so a load of autocommit writes still syncs inline.

| All changes, and the engine's of that hour | Before, after |
| --- | --- |
| `application` peak | 2,254, 2,453; 1,091, 1,717 |
| The same at Zipf 0.5, with an acceptor paused for 3 of 8 s | 1,829, 2,190 |
| `order` | 2,363, 2,626. An earlier pair, without the last change above, had 3,494, 3,263 |
| Point reads | 60,497, 66,968; 55,996, 61,110; 41,107, 32,628 |

## Not kept

| Option | Result |
| --- | --- |
| Rounds go only to a majority, and to the others at the next tick | At 20,000 reads/s, 107 to 99 and 139 to 131 µs for each read, and a p99 of 20.2 to 20.9 and 6.1 to 7.2 ms. Under 1% for `application`. A stall of one acceptor would delay a read by up to 10 ms. The commit "Remove rounds that go only to a majority" has a later form of it |
| Gateway and compute threads sleep until 150-200 µs after their last wakeup | No CPU saved in two runs, which were both saturated |
| All sessions of a gateway on one of its two threads | Gateways 315 to 254 and 307 to 249 µs, compute 7% less. It would halve a gateway's capacity, unless sessions moved between threads with the load. That was not built |

## Wrong guesses

- Waiting only for the snapshot's LSN cannot help a transaction that writes, since its snapshot follows the head.
- No read of any role ends in `EAGAIN`. At 1,000/s a commit takes about 8 sends, 6 receives and 3 polls in the gateways, and 3, 2.5 and 1
  in the writer. A third of a gateway's time is in waking other threads and being woken, and no other function has 2%.
- `order` is not limited by the gate. The writer's thread was 86% busy, and 87% of that in user space.
- The random simulation was expected to find a missing round. In 2,000 seeds it found neither of two planted ones, so
  [a scripted scenario](../../../crates/simulator/src/deposed_writer.rs) does. The history checker ignored transactions that abort, and now checks their reads.

## What is left

**The targets are missed.** CPU for each commit is about what it was. The next holder of a hot row still waits for the previous holder's sync,
because its reply shows that commit. `READ COMMITTED` and autocommit queries record no reads, so they wait for their snapshot. A locking
read, a fetch, a routine and a statement that restarted wait for the head.
