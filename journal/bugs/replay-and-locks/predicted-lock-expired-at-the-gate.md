# A predicted lock expired while its reply waited for the log

**Symptom.** Handoff benchmarks had a few `40001`, for transactions that read a row and updated it 1 ms later.

**Cause.** The 50 ms of a predicted lock started with the read. Its reply then waited at the output gate, so a slow sync or a descheduled
acceptor used up the timeout before the client had the row. In a trace of 150 handoffs on a busy machine, the reply of each of the 12 failed transactions had waited there for 47 ms or more.
The handoffs were not the cause.

**Fix.** The timeout stops from the end of a request until its reply is sent. With all acceptors paused for 300 ms during the read, 10 of 10 such transactions failed before, and none after.
A stall of over 500 ms still ends the waits for a predicted lock, as documented, and so can cause `40001`.

**Test.** `timeout_of_a_predicted_lock_excludes_the_wait_of_its_reply` in the engine, and `predicted_lock_of_a_silent_client_expires` on a cluster.
