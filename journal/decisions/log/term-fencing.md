# Term fencing

A writer can be paused at any instruction and resume after its successor has committed. It must then
neither append nor answer a read, and no clock may be involved. The code is `crates/consensus/src/log`.
Restarts and lost disks are in [acceptor-recovery.md](acceptor-recovery.md).

## How other systems do it

All of them give a writer a number and make storage refuse lower ones. They differ in who picks the
number, how the successor finds the end of the log, and whether reads are covered.

| System | Fence | End of the log | What Tenure made of it |
| --- | --- | --- | --- |
| Neon | The writer picks a term and wins it on a majority of safekeepers | The voter with the highest last term, then the longest log | The base of this protocol. Its reads are not fenced, and a deposed writer campaigns again |
| Raft | The same, with the candidate as one of the replicas | Voters reject a shorter log | The rule that an older term's record is not committed by counting copies |
| BookKeeper | A flag on each ledger, set on enough bookies to block any write quorum | Read past the last confirmed entry, copy, close | Its bug of trusting an answer from an unfenced node: here the fence and the answer are one message |
| FoundationDB | Recovery locks the old log servers | The lowest durable version, as a commit needs every log | Confirming the epoch before each batch of reads |
| Kafka | The controller assigns leader epochs | The leader's log; followers truncate by epoch | One issuer of terms. Truncating at the commit watermark lost data there, so we compare histories |
| SlateDB | A fence object written with create-if-absent | The next free log slot | It once garbage-collected the fence, so here the promise outlives trim, stop and delete |
| LiteFS | A lease that the holder honours | The winner's copy | Rejected: it depends on a clock and can lose commits |

## What changed from Neon

**The controller issues each term to one writer.** An acceptor can therefore grant the same term
twice without storing who asked. The greeting round disappears, and a reconnection is just the vote
request again. A handoff costs two round trips and two syncs: the vote, then the announcement with the
first appends. A refused writer reports it and keeps using the acceptors that still listen.

**A term has one membership,** so acceptors store none and there is no second counter to compare.

**Reads are fenced.** Each append carries a round number that the acknowledgement echoes. A round
without records writes nothing, so it waits for no sync of its own.

**Order on the wire is not trusted.** An append is accepted only after its term's announcement, a
repeated announcement truncates nothing, and overlapping appends are skipped by LSN. The acceptor
computes its own truncation point, so the announcement does not carry one.

**The history is bounded.** A term without a record is replaced by its successor, and trimming drops
the terms below the trim point. What two histories can no longer compare is committed, so an acceptor
resumes at the highest of the last common record, its own commit position and the history's base.

**Two journal entries suffice:** an append, and the whole metadata. Separate entries for votes,
truncations, seals and trims would save a few dozen bytes on rare events. With one entry, a truncation
is atomic with its history, and every such entry is a checkpoint.

**A handoff's vote names the predecessor's final position.** An acceptor past it declines without
promising, so a committed thaw record defeats the candidate and the old writer is not fenced.

**A writer re-elects in place** if the donor's records are a prefix of its own. Comparing term
histories is not enough for that test. Appending the tail again moves records into the new term while
an acceptor that missed the election keeps them under the old one, and a second re-election would
take the writer's own records for a rival's. The proposer therefore remembers the terms it has won,
back to the last whose start was committed.

## Wrong first attempts

- A term whose donor dies before anyone has copied its last records can never commit. The first
  version gave up after 2 s without a read. By arithmetic, one 256 MiB record takes longer at 100 MB/s,
  so every retry would have given up too. Now the term is refused at once if no connected acceptor has
  the records, and otherwise after 10 s.
- An acceptor that rejected an announcement for conflicting with its commit position answered the next
  append with "out of sequence", and the proposer started over without end. The proposer now sees the
  conflict in the vote and stops after one announcement.
- A random schedule had a stopped writer confirm a round after its successor was elected. Replacing the
  acceptors of a stopped database holds no election, so nothing fences that writer. The protocol is
  unchanged, but it rests on a rule that was implicit: a stopped writer never serves again.

## Checks

`crates/consensus/tests/log_protocol` runs the production state machines in three ways under one set
of invariants: scripts, `stateright` scenarios, and seeded schedules of 1,500 steps on five acceptors,
which also require progress once the faults stop. 200,000 seeds pass, with 2.07 million commits and
1.22 million elections.

A model step is a whole round trip on one connection, and finer steps and faults have budgets. Even so
the states grow fast: going from one record to two takes the re-election scenario from 0.7 to 12
million. Hence many narrow scenarios, each with a goal state that proves it reaches its subject. They
are exhaustive only within their budgets: at most four terms and three records.

| Scenario | States in CI | States with `LOG_MODEL_SIZE=large` |
| --- | ---: | ---: |
| `failover_and_confirmation` | 257,074 | 2,182,555 |
| `failover_with_divergent_tails` | 102,886 | 684,408 |
| `delayed_and_duplicate_messages` | 106,826 | 3,397,296 |
| `reelection_in_place` | 671,564 | 12,270,563 |
| `handoff_and_thaw` | 239,800 | 1,141,507 |
| `trimming` | 193,721 | 8,743,519 |
| `seals` | 146,200 | 2,340,371 |
| `membership_change` | 151,798 | 26,877,737 |
| `membership_change_with_a_deposed_writer` | 228,775 | 3,334,753 |
| `restart_on_a_damaged_disk` | 465,215 | 8,236,739 |
| `recovery_with_messages_from_before_the_restart` | 564,729 | 14,666,108 |
| `recovery_with_a_deposed_writer` | 8,916 | 219,714 |
| `successive_disk_losses` | 82,934 | 235,058 |
| `power_loss_with_unsynced_entries` | 494,885 | 4,931,380 |

Each rule was then removed in turn. The table gives the number of failing scripts, one failing
scenario, and the first failing seed among CI's 4,000.

| Rule removed | Scripts | Scenario | Seed |
| --- | ---: | --- | ---: |
| Refuse a stale term | 9 | `failover_and_confirmation` | 3 |
| Journal the vote | 39 | `failover_and_confirmation` | 1 |
| Sync before replying (in the test's acceptor) | 2 | `power_loss_with_unsynced_entries` | none |
| Append only after the announcement | 1 | `delayed_and_duplicate_messages` | 2 |
| A repeated announcement truncates nothing | 1 | `delayed_and_duplicate_messages` | 2 |
| Truncate at the divergence, not at the term's start | 3 | `reelection_in_place` | 11 |
| Choose the donor by term, then length | 2 | `reelection_in_place` | 63 |
| Count from the term's start | 2 | `failover_with_divergent_tails` | 238 |
| Prefix check at re-election | 1 | `reelection_in_place` | 40 |
| Append the tail again at re-election | 4 | `reelection_in_place` | 2 |
| Decline past the final position | 2 | `handoff_and_thaw` | 22 |
| A round begins after its request | 2 | `failover_and_confirmation` | 31 |
| A round needs a majority | 4 | `failover_and_confirmation` | 14 |
| Trim only what is known to be committed | 1 | `trimming` | 365 |
| Joint majority of the old set | 1 | `membership_change` | 62 |
| Joint majority of the new set | 1 | `membership_change` | 133 |
| Wait for the joining acceptor | 1 | none | none |
| Ignore a late removal | 1 | none | none |

No invariant failed for the last two, which protect redundancy. A majority of the new set already has
the term's start, and a wrong removal looks like one lost disk.

The first model missed four removals that it now catches, among them the sync and the fresh round: no
scenario had an unsynced entry or a second round. Only the removals showed that.

## Cost

One proposer and three acceptor state machines in one thread, with 200-byte records and no I/O, take
694 to 709 ns for each commit when every append has one record, and 173 to 175 ns with eight (three runs
each). That is 2% of the 35 µs budget for a commit, so the quorum computation stays the plain quadratic one.
