# Isolating tenants that share a process

## Problem

Thousands of databases share a compute thread, a gateway's memory and the connections between the two. A
runaway query or a client that stops reading must not end a node or double a neighbour's p99.

All figures come from a shared 32-core machine at a load average of 80-220, where the p99 of an undisturbed
run varied from 9 to 336 ms. They show orders of magnitude, not a factor of two.

## CPU

The neighbour is `tenure-bench commit --rate 1000 --sessions 20` for 3 s, on the same thread of a small node.
Each cell has three runs of its p99 in ms, alone → beside the runaways. Old and new builds alternated.

| Runaway sessions | Slice for each request | Slice for each database |
| --- | --- | --- |
| 1 endless recursive query | 13→16, 20→28, 15→9 | 17→17, 18→144, 11→16 |
| 50 of them | no result in 25 s, 21→7,003, 12→6,594 | 16→69, 13→11, 18→16 |
| 50 repeating a count of 2,000 rows | 22→7,104, 21→3,773, 38→9,800 | 29→27, 15→13, 72→155 |
| 10 in one `LIKE` over 1 MB | no result in 25 s, three times | 15→17, 12→10, 95→17 |
| 300 endless queries | | 149→38, 13→91, 31→121 |
| 10 in one regular expression | | 12→14, 18→73, 25→29 |
| 20 that stopped reading | | 28→8, 24→16, 90→604 |

The median ratio of the last column is 1.1, but 7 of its 21 pairs are above 2 and 3 are below 0.4. So the
target is neither shown nor refuted. A thread that is always busy also loses the kernel's preference for one
that wakes, which a machine with idle cores would not show. This needs repeating on one. With 8 s windows, 50 endless
queries gave 9→12, 14→24 and 19→23, `LIKE` gave 18→13, 14→37 and 12→38, and stalled readers gave 14→12, 12→15
and 459→11.

**The slice belongs to the database.** Each request used to yield by itself, so 50 runaways put 50 slices
between two polls for I/O. A database that has spent its slice now queues its requests, and one queue for the
thread admits one slice between polls. A database that used at most half of the elapsed time skips both
queues, or every busy but harmless database would wait behind the runaways once every 50 commits.

**SQLite checks progress only at jumps,** so neither a function call nor a chain of calls yields. The options:

- Preempting the coroutine from a signal handler covers every function. It was not built: it could suspend a
  thread inside `malloc`, and cannot cancel the call.
- The allocator is now a yield point, which divides chains of calls. It yields after accounting for the block,
  or each suspended function would hold a result that no limit had seen.
- `LIKE`, `GLOB`, `instr`, `replace` and the `trim` family take the product of their arguments' sizes. They are
  replaced, and checked against SQLite's on 52,000 random calls. The price is SQLite's index optimization for
  a literal prefix, which needs a flag that only built-in functions can have.
- Regular expressions, `json_patch` and `unhex` would be long to rewrite. Expensive calls run on a background
  thread.
- FTS5's `snippet` stalled the thread for over 5 s on an 80 KB document, and `highlight` for 4 s on 400 KB. They
  cannot be wrapped, and are refused. `json_extract` with 120 paths into 28 MB also took over 5 s. Arguments are
  now limited to 127 instead of 1,000, which bounds that case and does not fix it.

In the engine's own benchmark an autocommit write took 7.8 / 7.8 / 5.2 µs before these changes and the memory
accounting below, and 5.5 / 8.1 / 7.6 µs after.

**Linear work on a large value still cannot be divided.** The first guess was that a neighbour would wait for
one call. It waited for seconds, because it got a few turns between two calls and its queue grew without
bound. A database that overruns its slice now pauses for as long, if it has a neighbour. The pause also needs
a large value, since otherwise a preemption by the kernel would punish an innocent database. In development
builds, the neighbour's p50 / p99 in ms:

| One session repeating | Without the pause | With it |
| --- | --- | --- |
| `upper(hex(...))` of 15 MB | 6,255 / 8,387, 956 / 1,101, 1,214 / 1,834 | 8 / 40, 5 / 37, 5 / 31 |
| A statement of 980,000 tokens | 523 / 1,254, 69 / 311, 33 / 215 | 7 / 253, 7 / 227, 7 / 273 |

That still misses the target, with a p99 of 9-14 ms alone. Committing 200 MB stalled the thread for 6 s. For
calls that nobody has found yet, a node exits once a shard has been stuck for 30 s.

### Second measurement

`tenure-bench runaway` on reserved cores. `docs/performance.md` has the table; these are its causes. The figures
before are single runs on a contended disk.

| Cause | Change | Neighbour before → after |
| --- | --- | --- |
| `json_extract` searches the document once for each path, in one call | Paths × size is limited, and edits with many paths become nested calls | p99 10,042 ms and 20 failed commits → 8-88 ms and none |
| 73% of the thread's time in a 200 MB commit was the kernel zeroing new pages, among them three copies of the record | The transport writes a large record from its own buffer | p99 3,246 ms (still behind from the previous runaway) → 1,434-2,198 ms |

The rest of that wait was not profiled. The record is still built in one piece, and crosses the connections and the
journal that all databases share. Removing that needs transactions of several records. A schema that was imported,
and so never translated, escapes the JSON limit.

For values of many megabytes, a pause of 200 times the overrun would keep the stalls under 1% of the time. It was
not built at first: a kernel preemption during an index build would be multiplied too. Moving a suspended coroutine to
another thread is unsound, because its callbacks use thread-local state.

**The convoy was real.** Requests that had queued for a slice woke each other one at a time, with the writer's turn
between them. A turn now waits while runnable requests make progress, for at most 1 ms. With pgbench at 100
sessions, alternating one binary with and without the change:

| Load | Without | With |
| --- | --- | --- |
| An update that reads 1,000 rows, commits/s | 9,490 / 8,777 / 14,557 | 11,895 / 14,686 / 14,787 |
| The same, acceptor CPU µs per commit | 68 / 81 / 43 | 45 / 33 / 31 |
| 5,000 rows, longer than a slice, commits/s | 3,061 / 3,194 / 3,037 | 3,531 / 2,925 / 2,775 |
| `commit --rate peak`, writes/s | 61,415 / 58,527 / 69,261 | 61,263 / 69,559 / 53,811 |
| The same, reads/s | 142,159 / 128,025 / 147,589 | 157,173 / 144,689 / 99,923 |

The peak windows lasted 1.5 s, so they exclude only a large regression. A request longer than a slice still gets
an append of its own.

### Work on many megabytes

Windows of 10 s, with the data in memory, on 8 cores of a machine at a load average of 50-100. Old and new builds
alternated. Cells are the neighbour's p99 in ms, which was 2-20 ms without a runaway.

| Runaway | Changes that affect it | Before | After |
| --- | --- | --- | --- |
| `large-commits` | Yielding diff, acceptors in turn, fewer copies | 2,273 / 1,607 / 2,725 | 106 / 62 / 34 |
| `long-statements` | Background translation, stall budget | 269 / 264 / 226 | 6.8 / 12 / 5.5 |
| `large-values` | Stall budget | 30 / 30 / 28 | 12 / 21 / 16 |
| `like` | Stall budget | 5.2 / 6.9 / 8.7 | 5.4 / 8.8 / 5.1 |

The changes were measured only together, and `like` shows no gain. `commit --rate peak` cost 62 / 54 / 61 µs of CPU
per commit after them, and 65 / 64 / 56 µs before.

**A commit builds its record before the point of no return.** Nothing is published until the record is complete, so
the diff of 128 pages or more can yield. It must then be interruptible too, or a closed database could still commit.

**A majority is enough for the neighbours.** A large record blocks its connection and the acceptor's journal, and
dividing it would change the journal's format, replay and compaction. Instead a thread sends it to one acceptor at a
time, which the protocol sees only as a delay. The price is two transfers in sequence before the commit, which was not
measured. Timeouts in proportion to the size keep a hung acceptor from blocking the others. Threads do not coordinate
their turns, and with an acceptor down the neighbours wait for both transfers.

**The acceptor copied a large record more often than it had to:** when the receive buffer or the segment's
image grew for the last few bytes, for the batch, and twice for each page server. These were found by reading the code.
Decoding the message and encoding the entry still copy it on the acceptor's thread.

What remains of that wait is not attributed. One further window of 5 s had a p99 of 301 ms. The candidates are
publishing 50,000 pages, and returning hundreds of megabytes to the kernel on one acceptor during the next one's turn.

**Translation moved to another thread,** because its parser is a library without a progress hook. Translating against
a copy of the schema would need the statement's names first, so the thread asks the coroutine for each relation.

**The pause of 200 times a stall now exists,** measured with the thread's CPU clock so that a preemption costs nothing.
A burst of 50 ms keeps an occasional large value fast, and that burst is why windows of 10 s still miss. The cost is
real: beside a busy neighbour, a statement waits 3 s for each stall of 15 ms, with its locks and memory. The test that
runs 60 sessions of 30 MB values takes a minute. A statement that is interrupted stops waiting, so a very short
`statement_timeout` escapes the budget and meets only the older pause.

## Memory

Sixty sessions ask for many times `--memory-limit 512`, and the test reads the peak resident size. It reached
398 MiB on the compute node and 381 MiB on the gateway. Writing the limits and that test found:

- A result row had no limit. One above the largest message would have closed the connection that all
  databases share, and so would a burst of large requests or rows. Messages now wait in one queue for each
  writer, and the queues take turns.
- Translating 8 MB of SQL took the compute node to 1,173 MiB, outside SQLite's allocator. Statements are now
  limited to a million tokens, and reserve memory for their parse tree. Requests count too.
- After a failed write, a pooled connection kept its temp file, and with it the memory. A connection that has
  opened its temp database no longer returns to the pool.

The nodes now run under `RLIMIT_DATA`, which needs no privilege, unlike a cgroup. It counts writable address space,
so the 32 MiB stack of each suspended statement would exhaust it; those are now mapped as stacks, which it
exempts. A node plans for half of the limit. A gateway that is told to plan for more dies, which a test shows.

A refusal must hit the tenant that caused it. Equal shares would strand memory among thousands of idle
databases, so each budget is first come, first served, except for a quarter that only small users can take.

## Failed logins

Generated passwords cannot be guessed, so the limit protects the controllers, which serve a lookup for each login.
Limiting all logins would slow a wake storm from one proxy. Refusing an address after some failures would let one
client with a rotated password lock out the others behind that proxy. So only failures spend a budget, and attempts
then queue for it.

## TLS between nodes

Certificates would need issuing, distributing and renewing for nodes that already share a secret. Deriving
keys for a record layer of our own would be short, and would be unreviewed cryptography. rustls has no external
pre-shared keys, so nodes derive one key pair from the secret and pin it. The existing HMAC handshake stays in
front: it covers both ends' requirements, so none can be removed, and no stranger can make a node do a TLS
handshake. Connecting takes one more round trip.

CPU of all roles in µs for each commit, with 300 sessions on loopback:

| Load | Plaintext | TLS |
| --- | --- | --- |
| 3,000 commits/s on one database | 215, 271, 271 | 288, 382, 275 |
| Closed loop on ten databases | 78, 85, 96 | 95, 92, 85 |

At a low rate, each commit pays for its own records on every hop. Batching hides the cost at the peak.

## Fuzzing

libFuzzer ran 3.55 million inputs over eleven targets in 5 minutes on 4 cores, reached 17,510 edges, and found
no panic. The mutation test had already found one: a journal entry without records, which no acceptor writes,
broke the replay's index. The target for acceptors' replies came later and has had only the mutation test.
2,400 sessions of random protocol messages ended no node.

Positions of 57 bits or more are left out, since adding to them overflows and no log gets that far. The
writer's, the router's and the controller's messages are fuzzed only as far as their decoding.
