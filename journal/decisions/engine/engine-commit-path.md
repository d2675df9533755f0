# The engine's commit path

## Problem

A commit may cost 35 µs of CPU across all roles. A prototype of SQLite over a diffing VFS took 9-12 µs
with many databases, without sessions, type conversion, snapshots or limits. The engine had to add those
and stay there.

## Measurements

`cargo run --release -p tenure-engine --example commit_cost [database_count]` times whole requests:
parameter decoding, the write lock, SQLite, the diff and the reply. Writes are half inserts and half
updates of an 88-byte value, with skewed keys. The figures are wall time on a shared 32-core machine at a
load average of 40-65, so runs differ by up to 2×. Each cell has three runs, in µs.

| Request | 1 database | 100 databases | Log bytes |
| --- | --- | --- | --- |
| Autocommit write | 5.2 / 5.4 / 8.7 | 5.8 / 9.6 / 5.2 | 129 |
| The same with an index | 7.0 / 7.2 / 6.7 | 10.5 / 23.2 / 13.6 | 444-474 |
| An update with inlined values, so a new plan | 14.8 / 15.7 / 13.6 | 21.7 / 25.6 / 15.6 | 115 |
| A write on a new connection | 79 / 63 / 69 | 66 / 147 / 86 | 129 |
| Point read | 2.3 / 2.3 / 2.6 | 3.7 / 4.4 / 2.5 | 0 |
| `BEGIN`, write, `COMMIT` in one request | 5.4 / 6.7 / 5.9 | 15.2 / 11.6 / 8.0 | 129 |
| `BEGIN`, read, write, `COMMIT` in one request | 6.5 / 10.8 / 7.1 | 23.5 / 18.3 / 9.0 | 129 |

## Decisions

**The change counter is not logged.** SQLite increments a counter on page 1 at every commit, so that other
connections drop their caches. The VFS knows the LSN at which each connection's cache is current, so it
answers that check itself, and the commit restores the counter. A one-row write logs 129 bytes instead of
149, and page servers get one delta instead of two, with no ever-growing chain on page 1. It also makes
"a commit that changes nothing logs nothing" a plain page comparison.

The CPU gain is unmeasured. Switching the restore off took the write to 16-21 µs, but the experiment was
wrong: the counter's second copy then looks like a schema change, so it measured recompiling every plan.

**A written page that is not cached is logged whole.** SQLite reuses free pages without reading them, and
its own cache can outlive an eviction. Fetching the old version only to diff it would put a round trip
under the write lock.

**A coroutine lasts for one call into SQLite, not for a request.** Waits for the write lock and for a slow
client are ordinary futures, so 300 queued writers hold no stack and, unless they have read, no connection.
The alternative, one coroutine for each request, was not built: each waiting session would need two memory
mappings, and Linux allows about 65,000 by default.

**SQLite allocates through an accounting allocator.** It is the only way to limit memory for each database.
With SQLite's own allocator instead, the write took 5.6 / 5.3 / 3.6 µs on one database and 6.5 / 5.8 / 7.8 µs
on 100, which is within the noise. The indexed write on 100 databases took 9.3 / 8.4 / 8.7 µs, so it may cost
something there; that needs a quiet machine.

**The build flags** in `.cargo/config.toml` showed no gain at this noise: 5.4 / 5.4 / 3.5 µs and
8.1 / 5.9 / 12.2 µs without them. The tests pass without them too.

**A commit compares only the allocated parts of page 1, and diffs each other page in one pass.** With 100
databases, `memcmp` was 3.7% of compute's samples. Neither change was measured by itself. The profile of that
load is otherwise flat, and its hottest instructions are cache misses: 20% is the kernel, 6% copies, and 8% [the
allocator](allocator.md). Compute stays well above the 11 µs that the budget leaves it.

With the allocator's stacks, these took compute from 34.6 / 43.1 / 34.1 µs for each commit to 31.3 / 29.6 / 30.5
with 100 databases, and from 24.7 / 20.0 / 20.5 to 19.6 / 18.7 / 18.1 with one. The runs alternated on a busy
machine, where the old build took about 40% more than on an idle one.

## Not done

- A commit's diff does not yield, so a transaction near the 240 MiB limit blocks its thread for that time.
- Reading pages in place through `xFetch`. Copies were 10% of compute's samples for point reads, which bounds
  the gain at under 1 µs, and SQLite does not use it for a cursor that writes.
- Exclusive locking, which would keep SQLite from journaling and writing page 1 at each commit. SQLite then
  never asks for a lock or checks its cache, and the write lock and the snapshots rest on those two calls.
