# A slow resolver prevented every connection

**Found by** an independent tester of the system's assumptions (a model).

**Symptom.** With host names and lookups of 5 s, no failover finished.

**Cause.** The handshake's 2 s timeout included the lookup, whose result was then discarded.

**Fix.** A lookup runs on its own thread and its result is kept. Every connection starts a new one, but waits only 50 ms
for it if there is a previous result.

**Cost.** While the resolver is slow, a connection may go to a name's previous address, where the handshake checks the node.

**Test.** `lookup_outlives_its_caller_and_serves_while_the_next_one_hangs` in `crates/rpc/src/resolver.rs`.
