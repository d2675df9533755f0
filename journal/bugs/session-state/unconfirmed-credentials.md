# A deposed leader could serve a replaced password

**Found by** a developer (a model), from reading the code.

**Symptom.** The leader and a gateway were paused, with the leader's clock stopped as on a suspended machine. Another leader replaced
the password and then died. When the two resumed, the old password opened a session. A suspension or deletion would be missed alike.

**Cause.** The read relied on the age of the last acknowledged heartbeat. An election usually takes longer than that, but a transfer of
leadership does not, and the clock of a suspended machine may stand still.

**Fix.** The leader confirms its term with a majority before it reads the credentials. Without one, a login gets `57P03`, as before.

**The other reads.** An outdated route leads to a writer that the acceptors refuse. The evidence that a log is obsolete never becomes
false, and an outdated oldest snapshot is only lower. The Admin API's reads and the other requests already had the barrier.

**Cost.** Two round trips between controllers for each login, without a sync.

**Test.** `leader_serves_no_credentials_that_a_majority_has_not_confirmed` in `tests/recovery/nodes.rs`. It shows the unconfirmed
answer. The login, which needs a preloaded clock, ran once on the last release and once with the fix, where it got `57P03`.
