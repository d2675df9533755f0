# Gateway sessions

## Problem

The budget for a commit is 35 µs across all roles, and the client's socket alone takes a read and a
write. An idle session may take 8 KiB. Drivers send five messages for one query, and pipeline many
queries before one `Sync`, all in one implicit transaction.

## Decisions

**Plan ahead, undo on error.** Running one message at a time is simplest, but a pipeline of `n` writes
then holds the write lock for `n` round trips. Instead each message appends its steps and expected
responses to a batch, and the session's state advances as if they will succeed. A step records the
transaction status that its failure leaves, and a `Parse` or `Close` records the statement it replaced.
Statements with no such undo (`SET`, `DEALLOCATE`, `ROLLBACK`) send the batch first. Only this design
was built.

**`Begin` is inserted after the fact.** A first statement is planned alone, and gets a `Begin` only if
a second one or a `Flush` comes before the `Sync`. `Describe` of a portal is merged into the `Execute`
that follows it in the input buffer. So Parse, Bind, Describe, Execute, Sync is one step.

**One read buffer for each thread.** A buffer for each session is either small, which costs extra
reads, or over the memory budget. The shard reads into 64 KiB and copies out what arrived.

**`pgwire` for the startup packet and SCRAM only.** Its decoder converts statement text lossily: given
a `Query` of `'\xff'`, version 0.45 returns `'\u{fffd}'`, so the database would store a value that the
client never sent. PostgreSQL answers `22021`. Speed was the smaller reason. Decoding the five messages
of a query took 586-597 ns with `pgwire` and 453-468 ns with slices of the input (three alternating
runs), where a much larger gap had been expected. Its encoders need an owned `String` for each command
tag and pass NUL bytes through, so the few server messages are written directly as well.

## Comparison with PostgreSQL

A throwaway script sent the same random message sequences to Tenure and to PostgreSQL 15 and compared
the responses. It ignored whether `ParseComplete`, `BindComplete` and a description precede their own
statement's error. It found what the hand-written tests had not:

- `SET TRANSACTION READ ONLY` at the start of a script, and a nested `BEGIN READ ONLY`, were ignored with
  only a warning, so the following statements could write. (The first was found by reading the code
  that the second pointed to.)
- `SET` was undone at `ROLLBACK`, where PostgreSQL undoes it at the error.
- A failed block accepted `Parse` of a session statement and any `Bind`, and a finished `INSERT` portal
  could be executed again and reported zero rows.

Afterwards 12,000 rounds of transactions, savepoints and parameters, without `READ ONLY`, had no
difference. Of 17,968 rounds of named statements and portals, compared without their error codes, 16
differed, in how long a portal lives in a failed block or after a `Query`, or by a PostgreSQL warning.
One difference is deliberate: switching to `READ ONLY` after a transaction's first statement fails with
`25001`, because the writer fixes the mode at `Begin`.

## Measurements

One gateway thread, a scripted writer that answers at once, and `pgbench` with 128 clients sending one
autocommit `UPDATE` over loopback. One 2 s run each, on a 32-core machine with a load average above 30.

| Mode | User µs | System µs |
| --- | --- | --- |
| simple | 2.9 | 8.7 |
| extended | 4.7 | 9.3 |
| prepared | 3.9 | 8.5 |

Under `strace`, about 5,900 transactions made 5,981 reads, 6,082 writes and 230 `epoll_wait` calls, so
the system time is the client's socket. No user function took more than 3% of the profile.

5,000 idle sessions with one prepared statement each added 28,676 KiB of resident memory: 5.7 KiB for
each, without TLS and without the kernel's socket buffers.
