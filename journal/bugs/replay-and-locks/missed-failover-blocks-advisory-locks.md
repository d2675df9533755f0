# A gateway that missed a failover blocked every advisory lock call

- **Found by:** independent testers of clients and of histories under faults (models).
- **Symptom:** A lock's holder stayed connected after its writer was lost, and calls on any key waited for it without a
  bound.
- **Cause:** A gateway closed holders only if a route named its own writer as lost. A later handoff clears that name,
  and a failover during a handoff can name the candidate instead.
- **Fix:** The writer compares a session's locks with those that its gateway states whenever the session awaits no
  reply, and ends the session with `57P02` if they differ. From cluster version 4 it compares their ids, which also
  finds locks that were taken on a lost candidate.
- **Not chosen:** A list of lost writers in the route has no bound, since a gateway can miss any number of them.
- **A gateway that cannot reach the new writer** still delayed all lock calls without a bound, even with idle sessions. Its list of
  sessions, which reaches the writer through the leader, now says which have no lock and await no reply. Those delay nothing. It closes
  a holder once no writer has answered for 60 s since the route changed. Closing it sooner would end sessions whose locks have only
  migrated, and a grant before that could give a lock two holders.
- **Cost:** One optional id for each session in an attachment and in a handoff's leases.
- **Test:** `holder_is_closed_although_its_gateway_missed_the_failover` in `tests/main_job/advisory_locks.rs`, and
  `crates/consensus/tests/writer_protocol/advisory_locks.rs`. The cut-off gateway is in the gateway's `routing/advisory_locks.rs`
  and `tests/faults/links.rs`. The simulator's clients take no advisory locks.
