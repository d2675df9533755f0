# One gateway's cut link closed another gateway's pinned session

**Found by** an independent tester (a model), from reading. A developer (a model) first dismissed it as designed, and another reproduced it.

**Symptom.** A session with a temporary table was closed, although its gateway reached a healthy writer. Only another gateway was cut off.

**Cause.** The session postponed the handoff away from the cut. Once a request was stuck behind the cut, the writer failed over.

**Fix.** If the writer can still serve some gateway, the planner first replaces that handoff with one that migrates session state. The
failover follows only after 5 s. So the writer still moves under `pin`, but the session keeps its state. Keeping the writer was rejected,
since the cut gateway's clients would have no database for as long as any session pins.

**Cost.** If the handoff cannot complete, the cut gateway's clients wait 5 s longer, and sessions that lose state then get `57P02` as before.
An operator's postponed handoff is cancelled, where the failover could complete it.

**Test.** `pinned_session_keeps_its_state_when_another_gateway_is_cut_off` in `tests/faults`.

**Open.** To keep the writer and serve the cut gateway too, gateways would have to relay sessions for each other, which was not built.
`known_issue_pinned_writer_serves_a_gateway_that_is_cut_off` shows the move.
