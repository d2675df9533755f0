# `now()` dated from the first statement after `BEGIN`

**Found by** an independent tester of queries (a model).

**Symptom.** After `BEGIN` and a pause of the client, `now()` was the time of the next statement.

**Cause.** The gateway holds `BEGIN` until that statement, to save a round trip.

**Fix.** The statement's settings say how long it was held, and the writer subtracts that from its own clock. So a skew between the two nodes has no effect.

**Wrong guess.** The lead first seemed not to show, because the test slept in `pg_sleep`, which was itself the first statement.

**Cost.** No message changes, and an earlier writer ignores the entry. A pause below 10 ms is not reported, to spare busy clients a copy of their settings. Nor is one before a `SAVEPOINT`, or across a gateway's replacement.

**Test.** `transaction_time_is_that_of_its_begin`.
