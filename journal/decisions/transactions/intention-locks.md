# Intention locks stay with their sessions

**Problem.** Locks took 9% of the writer's thread under `application` with 600 sessions, in a profile on a busy machine. Each writer was inserted into the sorted holders of the
database's lock, and created and removed a lock for each of its tables. Each request also looked up all its keys to learn whether anybody waits for it.

**Decision.** As in PostgreSQL, a session lists the weak locks by itself: the shared one on the database, and `ACCESS SHARE`, `ROW SHARE` and `ROW EXCLUSIVE` on tables. A request for
any other mode first moves that target's weak locks to the table, which visits every session. While the target has such a holder or a waiter, new ones go there too. So
queues, deadlock detection and the handoff's format are unchanged.

A test runs random schedules on two tables, of which one is exported and imported after each step and so lists every lock. All that a session can observe must be equal.

| Further change | Removes |
| --- | --- |
| A lock stores its first holder inline | One allocation for each key |
| A session has a flag that is set once it has held a key together with a waiter | The lookups of `is_awaited`, 1.2-1.6% of the thread |
| A tree keeps its empty table of read locks | Two allocations for each locked read |
| A write buffer of up to 32 writes has a sorted array as its index | Two B-tree nodes for each tree of a transaction, and a copy of each key |

**Option not taken.** A counter of strong locks would spare the lookup of the target. It would have to follow each grant, release, revocation and import.
