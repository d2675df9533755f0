# A new successor could not renew past the next handoff's term

**Found by** an independent tester of the late fixes (a model).

**Symptom.** One acceptor is down, and a second dies within a round trip of a successor's election. Another handoff is requested before
that acceptor restarts. The database then waits for the third acceptor. Nothing is lost.

**Cause.** The successor requested the next handoff's term before it had committed the start of its own. The restarted acceptor promised
the new term, and a [renewal past an unused term](unused-term.md) needs a committed term before it.

**Fix.** A writer requests a handoff term only once its term's start is committed. No election rule changes.

**Cost.** A handoff right after an election waits for that commit before it requests the term. Its drain waited for it already.

**Test.** `successor_requests_no_handoff_term_before_its_start_is_committed` in `crates/consensus/tests/writer_protocol`.
