# A pending login used an outdated password and failure budget

**Found by** an independent tester of isolation (a model). A proof of the old password was accepted 10 s after its
replacement. 900 open connections had their wrong passwords checked in 4 s, and valid logins were then refused for 13 s.

**Cause.** The gateway read the verifier and the budget before the exchange, whose length the client chooses.

**Fix.** The budget is checked and charged in one step, between the proof and its answer, so its debt is at most 5 s. After
a valid proof the gateway fetches the credentials again, which also catches a suspension or a deletion.

**Cost.** A second call to the controller for each valid login, answered from memory.

**Tests.** The gateway's `pending_logins.rs`.
