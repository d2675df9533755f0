# Acceptor recovery

Majority protocols assume that a node remembers its promises and acknowledgements. A disk that comes
back empty, restored from a snapshot or partly corrupt breaks that, and the acceptor cannot tell: an
old disk is a valid disk. So every log is *recovering* after every restart, and counts toward no
commit or confirmation until it has proved that it holds all it may ever have acknowledged.

## Options

| Option | Why not |
| --- | --- |
| Trust the disk, and treat only an empty one as new | A restored disk passes as current |
| Keep a boot counter in the catalog | It misses a rollback to an earlier moment of the same boot |
| Copy from the other two acceptors | A acknowledges a record and loses it while it is still in flight to C. B and C show A nothing. The writer then counts A with C, and A and B elect a log without the record |
| Rejoin under a new identity | A membership change for every log at every restart, and no majority to run it after a total power loss |

## The rule

Two facts are needed, both from after the restart. An acceptor's incarnation is the catalog revision
at which it registered, so "after" is a comparison of revisions and needs no clock.

1. **The catalog's newest term** bounds the lost promises. A grant issued after the restart is such a
   read, so a wake or failover pays no extra round trip.
2. **A log end in that term** bounds the lost records: a seal, or the end of the elected writer's log.
   The announcement echoes the incarnation from the vote, which proves that its end is recent.

The design listed catching up from a live writer and from a new election as separate ways. They are one
in the code, since the new writer's announcement carries its end like any other.

When too few acceptors count to keep or elect a writer, recovering ones vote with a flag. A set is won
by a majority of unflagged votes or by all its votes. A restart of one acceptor needs no election at all.
If no way is open, the log waits for an operator to trust a disk. Should that disk be outdated, an
acceptor that knows of a lost commit keeps its records and reports the conflict.

## Findings

**A flagged vote counts only for a term issued after the restart.** Dropping that condition looked
like free availability, since "all three" seems to include an intact copy. It does not when the votes
are collected over time: A votes with an empty disk and recovers in a later term, then B loses its disk
and votes too. Each loss is within the fault model, and the candidate wins without a committed record.
With the condition, all flagged voters were recovering at the moment of issue, so at most one had lost data.

**The sent end is a second line of defence.** The design requires catching up to what the writer has
sent, because the writer may still count an acknowledgement from before the restart. This proposer
forgets an acceptor's acknowledgements when it sees a new incarnation, before it announces. With the
commit position as the target instead, no invariant failed. Both rules stay; the longer target costs
only the records in flight.

**Only an announcement outdates a seal.** The first version also ignored a seal once a later term was
promised. That is safe but can block an election. A promise changes no record, so the seal is adopted.

**The catalog's term is promised only by a log that needs it.** The newest term may be a handoff's that
is not in use yet, and promising it refuses the live writer. When a restarted acceptor has to, the
writer asks for a newer term at the first refusal, before a second restart can fence it.

## A member that missed the wake

At first only a wake's grant carried the seal. A member that was cut off from then on never saw the log, so
it was recovering although it had never restarted. If a second member was then lost for good, no election
could be won, and `trust-disk` did nothing, since the node was `up`. The simulator found it in 3 of 100,000
seeds, and the first response was to weaken its faults.

| Option | Verdict |
| --- | --- |
| Count an unknown log whose id is above the incarnation | Unsafe: a branch begins at a seal that no acceptor has yet, so two empty voters would elect LSN 0. It also misses an old log on a restarted member |
| The controller sends the seal to each member until it answers | Safe, but three more calls and a catalog write for each wake |
| Every grant carries the last seal, with the revision of the wake that consumed it | Chosen. It costs about 10 bytes in a vote request, and replaced the planner's separate call after a lost wake |

An acceptor whose incarnation is below that revision has run through every term since the seal. If it
has had no announcement since, it has acknowledged nothing, so its log is the seal. This adds no state: it
is what a delayed catalog read always did. Comparing the incarnation with the *grant's* revision instead
is the tempting mistake, and loses commits.

A member that restarted after the wake still cannot know. With another member gone and the writer lost, it
waits for the operator, and says so.

## A second look at the joint election

In a joint term the old set must prove completeness, and the new set gives a majority of any votes. Three
attempts to break that failed:

- *A commit that the old set lacks.* Every earlier term that can have committed needed the old set, or
  was caught up into it before the previous change ended. A handoff's term copies the writer's membership.
- *A recovering joiner as the donor.* Positions are ordered by term, so a damaged disk can only rank lower.
- *A joint candidate that is overtaken by the final term, and a voter that forgot that term.* A recovering
  vote still needs a restart before the term was issued, so before the final term too.

The test cluster allowed one damaged disk in all. It now allows one in each set, so the leaving and the
joining acceptor can both be empty, in the random schedules and in two new scenarios.

## Removing each rule

The checks are those of [term-fencing.md](term-fencing.md). The table gives the number of failing
scripts, one failing model scenario, and the first failing seed among CI's 4,000.

| Rule removed | Scripts | Scenario | Seed |
| --- | ---: | --- | ---: |
| A restarted log is recovering | 17 | `restart_on_a_damaged_disk` | 4 |
| A recovering acknowledgement does not count | 3 | `restart_on_a_damaged_disk` | none |
| A flagged vote is not part of a majority | 4 | `restart_on_a_damaged_disk` | 22 |
| A flagged vote needs a term issued after the restart | 2 | `successive_disk_losses` | none |
| Adopt the catalog's term | 3 | `recovery_with_a_deposed_writer` | 847 |
| The catalog read is from after the restart | 2 | `seals` | none |
| The grant is from after the restart | 6 | `seals` | 86 |
| The announcement is from after the restart | 1 | `recovery_with_messages_from_before_the_restart` | none |
| Catch up only from the newest term's writer | 2 | `recovery_with_a_deposed_writer` | none |
| A late seal does not roll back | 2 | `seals` | 4 |
| Catch up to the sent end | 1 | none | none |

These were removed after the seal had moved into every grant:

| Rule removed | Scripts | Scenario | Seed |
| --- | ---: | --- | ---: |
| Every grant carries the seal | 2 | `member_that_missed_the_wake`, whose goal is not reached | none |
| The seal was consumed after the restart | 4 | `member_that_missed_the_wake` | 3 |
| Adopt the catalog's term | 3 | `recovery_with_a_deposed_writer` | 990 |
| Catch up to the sent end | 1 | none | none |
| In a joint term, the old set still needs counted votes | 1 | `joint_election_with_damaged_disks` | 22 |
| The new set must vote at all | 2 | none | none |
| Its recovering votes need a term issued after the restart | 1 | none | none |

No invariant needs the last two. A candidate that wins without the new set is stale, and commits nothing.

In the first table, random schedules missed five removals that the model caught. These need a particular old message or a
deposed writer at one moment of a recovery, so a passing seed says little about these rules.

## Restart time

`cargo bench --bench recovery`, release build, one run on a 32-core machine at a load average of 118. The
acceptor had 40,000 logs with a committed row each: 38,000 sealed, and 2,000 with an idle writer. From
process start to `up` in the Admin API took 290, 186 and 194 ms on its own disk, and 239, 139 and 185 ms
on an empty one. The target was 10 s. A sealed log needs no message of its own, only a share of one
listing and one sync. No run had a large backlog of records that were not uploaded.

## Logs that the catalog does not list

A disk that was away during a deletion or a move kept those records forever. After a restart the acceptor
now drops each unlisted log at the term that it had promised before it asked, which spares a log that it
joined meanwhile. That made a catalog that started over dangerous, since it lists nothing. Hence
`cluster.id`: an acceptor drops logs only for the catalog that created them, and joins no other.
