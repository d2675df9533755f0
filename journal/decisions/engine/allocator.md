# Reusing freed blocks

## Problem

The largest entry in compute's profile was mimalloc's fast path: 6.5% of the samples with 100 databases, and
8% for point reads on one. Of those, 95% were on the one load that reads the next free block. mimalloc hands
out every free block of a page before it reuses a freed one, so a request's short-lived blocks cycle through
a page of each size. Each allocation misses the processor's cache, and so does the first write to the block.

## Options

- **Allocate less.** A commit allocates in the decoder, the request, SQLite's rollback journal (a block for each
  KiB), the overlay and the reply. No single place dominates, and the journal's are SQLite's own.
- **A stack of freed blocks for each size and thread,** in front of mimalloc, of at most 32 KiB each. Chosen. It
  serves every role, since they are one binary.

## Measurements

One binary with the stacks switched off and on, alternately, on 18 reserved cores of a shared 32-core virtual
machine whose other cores were compiling. Cells are µs of compute CPU for each commit at peak rate.

| | Off | On |
| --- | --- | --- |
| 100 databases | 25.6 / 27.0 / 33.4 | 22.6 / 25.4 / 27.7 |
| One database | 14.9 / 17.0 / 18.5 | 14.8 / 13.5 / 16.0 |

Each pair favours the stacks, but the ranges overlap. The gateway did not change beyond the noise (27.9 / 27.2
/ 31.1 against 25.8 / 26.1 / 31.6), and `commit_cost` varied too much on that machine to tell.

A thread frees its stacks when it exits. [The application load](../../measurements/application-load.md) later raised each to 128 KiB, or 3.6 MiB for a thread.

## With interactive transactions

One binary, with both clusters running at the same time on a busy 32-core virtual machine. Cells are µs of compute CPU for each
commit at saturation, in one run of 6 s. Identical clusters differed by up to 5%.

| | Off | On |
| --- | --- | --- |
| order | 229 | 182 |
| tpcb | 332 | 271 |
| `application` at `--zipf 0.7` | 523 | 447 |

So the stacks stay.

## Between threads

With executors and a [link thread](link-thread.md), one thread frees what another allocates. Its stack then fills, and mimalloc links each further block into a list, at a cache miss on both threads.
So full stacks give a quarter of their blocks to a shared depot, from which empty ones take them. That was chosen from a profile, and has not been timed alone.
