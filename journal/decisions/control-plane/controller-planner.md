# Operations that a new leader resumes

## Problem

A wake, stop, handoff, failover or membership change is several calls to other nodes, and the leader
can die between any two. The operations also interrupt each other: a client connects during a stop,
the old writer dies during a handoff, an acceptor is replaced while a handoff is postponed.

## Options

Only the last was built, so this comparison is reasoning and not measurement.

| Option | Objection |
| --- | --- |
| An async function for each operation | A new leader needs a second, seldom-run entry point for each step, and a simulator cannot drive it |
| A step counter in the catalog for each operation | A replicated write for each step, and a rule for each pair of steps that can interrupt each other |
| Derive the calls from the entry on every pass | Chosen |

The catalog records only decisions: this writer has this term, a stop has begun, this candidate is
contested. A planning pass states every call that the entry requires, and a call stated before yields
its remembered reply. Resuming is not a separate path, since a new leader is a planner that remembers
nothing. A pass proposes a command only if applying it to a copy of the entry would change that
entry, so each precondition is written once, in the catalog.

Node health is in the catalog too. The alternative, a leader that chooses nodes from its own view,
sends a whole batch of concurrent wakes to the same least-loaded node. With health replicated, the
command chooses while it is applied and sees the load of the command before it. The price is one more
write before a failover, shared by all of the node's databases.

## Wrong guesses

- **A sealed log can simply get new acceptors.** Its records are in the object store and the wake's
  grant carries the seal, so the first draft swapped members in one command. But if the waking writer
  is lost, its successor's grant has no seal. A lagging member, the empty new one and a rolled-back
  one can then elect a log that ends before the seal. The swap now waits until a majority of the new
  set has adopted the seal, and a wake in between gets the joint membership.
- **A candidate that is down can be dropped.** It may have won and died before reporting, and the old
  writer has then retired. The catalog would name a writer that serves nobody. The controller now
  asks the old writer to cancel, and fails over if that writer answers that it is gone.
- **An abandoned stop is over.** A delayed `Stop` can still stop a writer that the catalog calls
  running. A gateway's complaint now triggers a status call, and a stopped writer is replaced. The
  first version reused the retry path to forget that call's reply, and a script showed that the next
  complaint then waited out a backoff.
- **A generation can outlive a stop.** A delayed `Detach` would end the next wake's uploads, so every
  wake assigns a new generation.

## Do the tests notice a missing rule?

Each rule was removed in turn, and `tests/planner` was run.

| Rule removed | Failing tests |
| --- | --- |
| No renewal while a final LSN is outstanding | `old_writer_cannot_depose_a_serving_candidate` and one more |
| A candidate with a term is dropped only on confirmation | `cancel_loses_to_an_election_that_the_catalog_has_not_heard_of` |
| A failover first resolves the candidate | `death_of_the_old_writer_spares_a_serving_candidate` |
| The seal compares the newest term | `seal_is_refused_after_a_newer_term` |
| A silent gateway may hold a lease | `silent_gateway_prevents_a_stop_until_it_is_revoked` and one more |
| A sealed swap needs a majority | `sealed_log_moves_once_a_majority_of_the_new_set_has_the_seal` and one more |
| Silence counts only with a quorum | `isolated_leader_marks_no_node_down` |
| A void term is never reissued | the random schedules and three scripts |

The random schedules caught only the last. They check the catalog's own invariants and that every
operation ends, but they do not model what a writer has done, so the scripts carry the other rules.

## Measurements

A release build under `tenure up --acceptors 4 --no-restart`, on 32 cores shared with other work (load
average 38 to 88). Each figure is one run, timed by polling the Admin API. The databases held one
small table and had no connected session.

| Operation | Result |
| --- | --- |
| Create 40,000 databases from 32 connections | 26.6 s; 45 s of CPU on the leader and 13 s on each follower; about 100 MB resident each |
| Drain a compute node with 500 awake databases | 137 ms |
| Kill a compute node with 1,000 awake databases, until all run again | 217 ms |
| Kill an acceptor with 30,001 logs, until a spare has them all | 12.2 s, of which 10 s is the configured wait |
| Kill every process with 40,000 databases, 1,000 awake, until all run again | 1.2 s |
| Idle leader with 40,000 stopped databases and 16 nodes | 2% of a core |
