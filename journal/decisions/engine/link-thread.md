# A second thread for a busy shard's sockets

## Problem

A profile of 92af5969 under `application` at 3,000 commits/s, on 7 cores of a busy machine:

| % of the thread's samples | Own code and SQLite | Sends | Receives | Polls and sleeps | Interrupts, page faults and the rest |
| --- | ---: | ---: | ---: | ---: | ---: |
| The writer's | 62 | 25 | 4 | 1 | 8 |
| A gateway's | 46 | 36 | 6 | 7 | 5 |

On loopback a send includes the receiver's TCP processing and its wakeup. `io_uring` would remove only the entry into the kernel from that, so it was not tried.

## First attempt: only the writes

| Option | Judgment |
| --- | --- |
| A link thread that reads, decodes, encodes and writes | Reads are 4%. A decoded message would reach the writer as several allocations in another core's cache. A socket would also have to change its reactor with the load. Built second |
| The engine on its own thread, apart from the state machine | It also moves the state machine and the gate, an estimated 6 µs of a commit, but compute calls about 55 of the engine's methods synchronously. Not built; a profile with executors should decide |
| Only writes move, with frames that the writer has encoded | Built first. Any thread could already flush a connection, so the choice is free for each batch |
| That thread spins for 200 µs before it sleeps | One run on the busy machine: no higher rate, and 25-35% more CPU in the node |

Three runs of 2-3 s on an idle 32-core virtual machine, with one binary and the thread forced off or on:

| Load | Off | On |
| --- | --- | --- |
| Peak of point reads, /s | 123,669 / 126,991 / 129,108 | 137,096 / 136,197 / 144,852 |
| Peak of autocommit writes | 76,171 / 86,695 / 82,294 | 85,084 / 94,774 / 86,743 |
| `order` | 8,253 / 6,935 / 7,295 | 8,288 / 7,783 / 7,855 |
| Peak of `application` at Zipf 0.5 | 5,220 / 6,872 / 6,037 | 7,345 / 6,061 / 5,707 |
| At Zipf 1 | 4,510 / 4,460 / 4,206 | 4,607 / 3,820 / 4,037 |
| At 3,000 commits/s: compute, µs a commit | 345 / 345 / 342 | 436 / 445 / 433 |

A third setting, which left the thread off for those first three loads, had 123,847-133,808 reads, 62,398-88,300 writes and 6,192-8,097 orders. So only the reads' gain, of about 7%, is outside the noise.
Short turns pay for the wakeups and gain nothing. The thread is therefore used only after a turn with at least 32 requests, and with at least four cores.
With that threshold, [two later runs](../../measurements/first-steps-of-version-7.md) showed no gain for reads.

## Second attempt: reads, writes and the codec

At the `application` peak of 5a9d2ee3 a commit took 162 µs of the writer's thread. By the function that owns each sample, the codec had 7.6%, the state machine and gate 5.1%,
compute's own code 3.5%, the transport 1.4% and system calls 3.7%. That is 35 µs, and alone allows 28,000 commits/s.

| Option | Estimated µs left on the writer's thread | Judgment |
| --- | --- | --- |
| The engine always on its own thread | 3 | It cannot change threads, so a light load would pay two more wakeups for each request |
| The state machine behind a mutex, and run by the link thread | 8.5 | Every order of actions becomes a possible race. Not built |
| Sockets and codec only | 11 | Built, since it changes no protocol code. A socket is registered with the other reactor through a duplicate of its descriptor |

Three runs of 3 s on an idle 32-core virtual machine, with 600 sessions and one binary:

| Load | Off | On |
| --- | --- | --- |
| `application` at Zipf 0.5, before statements ran on executors (1e1a1794) | 6,774 / 8,451 / 8,202 | 8,109 / 7,958 / 9,025 |
| Point reads there | 158,269 / 166,301 / 158,874 | 135,827 / 147,990 / 163,307 |
| `application` with executors (2627bf48) | 12,415 / 13,148 / 14,550 | 13,594 / 12,219 / 11,440 |
| Its CPU of all roles, µs a commit | 445 / 416 / 440 | 516 / 564 / 634 |
| The same after the executors' rework (57d5a23b) | 15,073 / 14,774 / 13,173 | 16,734 / 15,467 / 12,974 |

**No gain is outside the noise, so it is off by default.** With it the writer's thread still had 16% in the state machine, compute's code, the transport and in freeing requests, against 21%.
A likely further cost is that shorter turns wake the executors more often, which was 12% of that thread. It stays as a switch, since moving the state machine would build on it.

Two changes came with it, and neither was timed alone:

- Blocks that one thread allocates and another frees were a third of the link thread's decoding and 5% of the writer's thread for point reads. [The allocator](allocator.md) now exchanges them in batches.
- An idle timer moves in its queue only when it is due. That was 1.2% of the writer's thread.

A gateway now starts a thread for each core, and uses a further one for each 64 connections. At 180-230 µs a commit, two gateways with two threads each would be full at about 20,000 commits/s (calculated).
For point reads, five threads instead of two gave 158,269 / 166,301 / 158,874 against 166,814 / 173,590 / 153,335, and cost up to a fifth more CPU: the writer is the limit there.

## Wrong guesses

Moving a seventh of the profile was expected to give a seventh more commits. The cache misses moved back with the decoded requests.

A quarter of the profile was expected to give a quarter more commits. That share is of a thread with short turns. At a peak the turns are long, and the sends are few.
