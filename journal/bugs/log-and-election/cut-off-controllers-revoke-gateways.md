# Controllers that had been cut off closed every session

**Found by** an independent tester of the fleet (a model).

**Symptom.** For 66 s the controllers reached only each other, while all sessions worked. At their return each session got `57P02`.

**Cause.** The leader kept its quorum, so it counted every gateway's silence and revoked them all at 60 s.

**Fix.** While every gateway and compute node is silent, a thirtieth of the time counts. A gateway whose port refuses is revoked as before.

**Cost.** None: without a compute node, no revocation lets anything proceed. An outage of over 30 minutes still revokes the gateways.

**Test.** `gateways_outlast_a_silence_of_all_nodes_but_not_their_own`.
