# One lock table for keys, tables and reads

## Problem

Locks came from a statement's text and only avoided aborts, so a deadlock could end with one side ignoring a lock. With
[write buffers](write-buffers.md) a row lock decides correctness. `hybrid` still promises that a transaction which starts with a write fails only
in a deadlock, and that needs locks on ranges.

## Decisions

**Required and optional locks share one table and one graph of waits.** A deadlock is broken at its cheapest edge:

| Edge | Resolution |
| --- | --- |
| Only the order of a queue delays the waiter | It passes the queue |
| The holder's statement is undone and waits | That statement loses its locks, and takes them again when it restarts |
| A read waits | It goes on without the lock |
| The holder's lock is optional | It is revoked |
| A write waits for a read lock | The write goes on, and the reader may get `40001` |
| Anything else | `40P01` for the session that closed the cycle, but last for one that becomes exclusive |

The second row is needed because a restart sees rows that PostgreSQL's recheck does not. Two executions of `ORDER BY name FOR UPDATE` would deadlock
in that way over a new first row. It also means that an autocommit statement that waits between attempts never gets `40P01` for its row locks.

**Keys are hashed.** The prototype kept an ordered map, since it compared keys by collation. Encoded keys are equal exactly if SQLite finds them equal.

**A range is no lock target.** Options for a read lock:

| Option | Outcome |
| --- | --- |
| Range targets that conflict by overlap | Not built. A reader would need an ordered index of all uncommitted writes, secondary indexes included, and would wait for inserts that delay no reader in PostgreSQL |
| Each commit checks every open read set | Not built. Its cost grows with the number of sessions, which is largest in a backlog |
| An index of reads, hashed by the common prefix of their bounds | Chosen. A write costs one lookup for each prefix size of its tree, and waits until the reader next releases locks |

A write checks that index when it is buffered and again at its commit. A write that has waited delays new readers, or it could starve.

**A predicted range queues on a key.** Readers that will probably write lock a key that they all derive from their range and conditions. It
excludes only identical queries, which is the case of count-then-insert. Unlike a lookup by key, a range is predicted only once a write has followed it.

**Waiters stay in their queues through a freeze.** Before, a freeze emptied the queues, tickets restored their order, and holders were held back
until the waiters had resumed. That lost the order if the freeze followed a grant. Now a suspended step keeps its locks and position for 500 ms.

**A sharer passes a waiting writer until the holders that the writer first met have finished.** PostgreSQL always lets it pass, and can starve the writer.
Strict order, the earlier rule, makes sessions wait that do not wait in PostgreSQL.

**Autocommit statements in one queue go together.** Their commits used to share one lock mode, and losing that went unnoticed until the backlog of
`tests/engine/contention.rs` fell to 3,643 commits/s in simulated time. Two guesses were wrong: strict order for sharers gave 3,634, and promotion in short
queues 3,713.

**`LOCK TABLE` delays no plain query.** Otherwise every query would need a lock, and autocommit queries could not leave the writer's thread.

**Recent commits are a log with a lazy index.** The last 64 keys are searched linearly, so a database without old snapshots builds no tree.
Past 32 MiB the oldest commits count as changes of their whole tables.
