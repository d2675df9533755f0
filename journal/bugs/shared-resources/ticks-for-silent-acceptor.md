# A silent acceptor made every writer tick

**How it showed.** With a zone paused and 12,000 databases awake, the six remaining compute threads used 4.6 cores instead of 2, for exactly five seconds.
Most of the profile was the scheduler and `Proposer::handle_tick`, not failovers.

**Cause.** A proposer asked for a tick each 10 ms while any acceptor lacked the commit LSN. A tick sends that only to an acceptor without appends in flight,
so it did nothing until the silent one's connection timed out.

**Fix.** Only an idle stream asks for a tick.

**Test.** `a_silent_acceptor_causes_no_ticks_until_it_answers`.
