# A second thread writes a busy shard's sockets

## Problem

A profile of 92af5969 under `application` at 3,000 commits/s, on 7 cores of a busy machine:

| % of the thread's samples | Own code and SQLite | Sends | Receives | Polls and sleeps | Interrupts, page faults and the rest |
| --- | ---: | ---: | ---: | ---: | ---: |
| The writer's | 62 | 25 | 4 | 1 | 8 |
| A gateway's | 46 | 36 | 6 | 7 | 5 |

On loopback a send includes the receiver's TCP processing and its wakeup. `io_uring` would remove only the entry into the kernel from that, so it was not tried.

## Options

| Option | Judgment |
| --- | --- |
| A link thread that reads, decodes, encodes and writes | Reads are 4%. A decoded message would reach the writer as several allocations in another core's cache. A socket would also have to change its reactor with the load. Not built |
| The engine on its own thread, apart from the state machine | It also moves the state machine and the gate, an estimated 6 µs of a commit, but compute calls about 55 of the engine's methods synchronously. Not built; a profile with executors should decide |
| Only writes move, with frames that the writer has encoded | Kept. Any thread could already flush a connection, so the choice is free for each batch |
| That thread spins for 200 µs before it sleeps | One run on the busy machine: no higher rate, and 25-35% more CPU in the node |

## Result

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
With that threshold, [two later runs](../../measurements/first-steps-of-version-7.md) showed no gain for reads. It stays for the shorter turns that executors will bring, and should go if those show none.

## Wrong guess

A quarter of the profile was expected to give a quarter more commits. That share is of a thread with short turns. At a peak the turns are long, and the sends are few.
