# CPU for each request outside the engine

## Problem

With 100 databases a commit took 57 to 62 µs against a target of 35, and 26 to 28 of them in the gateway.
The suspects were wasted system calls, timers, channels and serialization.

Unless noted, the runs below used 18 reserved cores of a shared 32-core virtual machine.

## What a request does

At saturation a gateway made 1.03 `sendto`, 0.04 to 0.08 `epoll_wait` and 0.01 to 0.03
context switches for each `recvfrom`, and about as many of those as it served requests. So no read ends in
`EAGAIN`, and there is no system call to remove. A request has no timer or channel of its own either.

| Share of the gateway's CPU | % |
| --- | --- |
| Sending. On loopback this includes delivering to the client and waking it, which is 25 of these | 43 |
| Receiving | 6 |
| `epoll_wait` | 5 |
| User space | 45 |

The user-space profile looks like a list of cache misses. Its top entries are the allocator's free list and
the first access to each part of a session, while the SQL lexer has 0.2%. Between a session's request and
its reply, the thread serves hundreds of others.

## The floor

A C program that only answers each 256-byte request with 64 bytes, one loop iteration later, on one thread:

| Server µs for each request | Six runs |
| --- | --- |
| `epoll`, 375 connections | 10.4 / 11.6 / 11.2 / 17.5 / 11.7 / 9.2 |
| `io_uring`, 375 connections: multishot receives, registered files, one submission for all sends | 13.2 / 11.2 / 19.7 / 17.9 / 14.9 / 13.6 |
| `epoll`, 5,000 connections | 15.5 / 16.1 / 14.8 |

**`io_uring` gained nothing,** since the time is in TCP and not in entering the kernel. It is not used.

## Options tried

Variants ran at the same time, on 24 databases and 750 sessions, three times.

| Change | Gateway µs | Compute µs | Kept |
| --- | --- | --- | --- |
| `mimalloc`, as a reference. Compilers shared the cores in this series | 29.8 / 28.7 / 30.6 | 25.6 / 25.5 / 25.5 | |
| glibc's allocator | 34.5 / 33.2 / 33.6 | 27.8 / 25.7 / 24.9 | No |
| jemalloc | 32.0 / 30.7 / 29.8 | 23.6 / 23.2 / 22.6 | No |
| `Describe` of a statement as its own step, as a reference | 29.0 / 28.0 / 27.1 | 23.3 / 21.1 / 21.2 | |
| Answering it from the `Execute` that follows | 27.7 / 26.3 / 26.4 | 20.7 / 22.5 / 20.0 | Yes |

A build with fat LTO and one codegen unit was started and abandoned, so its gain is unknown.

## The second description was a wrong answer

tokio-postgres sends `Parse`, `Bind`, `Describe` of the statement and `Execute` together. The profile showed
that the writer described the statement twice. The two could differ: `Describe` calls a column without a
declared type `text`, while an `Execute` that is given no result types chooses by the values. The client was
told `text` and sent a binary integer. Now one step answers both. If a `Describe` is already in the batch
and the client asks for binary results, the gateway waits for it and passes its types on.

## Fewer threads cost less

Much of a request's cost at a given rate is waking threads, so it falls as they get busier. On an idle
32-core virtual machine, a point read on one database took 38 to 40 µs with four gateways and 25 to 33 with
one, and a commit 56 to 60 against 40 to 52.

## Waiting outside the large future

A session planned its messages and awaited the reply in one boxed future of 1,552 bytes, which had left the CPU's
cache by the time of the reply. Now that future ends at the `Sync`, and the session's own task waits.

Variants ran at the same time on a **busy** machine, on 24 databases and 1,500 sessions.

| Gateway µs for each commit | First series | Second series | Kept |
| --- | --- | --- | --- |
| Before | 26.5 / 30.3 / 29.5 | 33.8 / 31.9 / 30.0 | |
| The wait outside the future | 27.2 / 27.9 / 29.4 | 29.9 / 30.2 / 28.9 | Yes |
| Also a hash map for the router's sessions | | 30.4 / 30.6 / 28.3 | No |

That is about 1.4 µs, near the noise, where the estimate was 4 to 6. The nesting was not the cost: the kernel has 58% of
the time, and no function of the rest has 3%.

Reno instead of BBR, between nodes or also to clients, changed no role's CPU at 20,000 commits/s on 20 databases.

## Sharing descriptions

Under `application`, 1.1 of a commit's 4.9 requests described a statement that another session had already prepared.
A cache by text alone would be wrong after DDL through another gateway. So it answers only inside a transaction, whose
replies name its snapshot's schema. That is also where the round trip lengthens a lock's hold.

Three simultaneous pairs of 5 s at `--rate peak`, on a **busy** machine, gave 3,224 / 3,058 / 2,740 commits/s without it
and 3,292 / 3,235 / 2,826 with it. A fifth fewer requests had been the estimate, but autocommit statements and a
transaction's first still go to the writer. So does one with [an inferred parameter type](../../bugs/schema-text/described-with-replaced-type.md), which these runs still shared.

## Profile-guided optimization: no result

Nodes end by `SIGKILL`, so their counters need LLVM's continuous mode (`%c`, `-runtime-counter-relocation`) and
`-disable-vp`; with value profiles the files are truncated. With SQLite compiled by clang 22, that gave a profile.
rustc 1.95 then crashed twice while optimizing `tenure-bench` with it. Building only `tenure` was not tried.
