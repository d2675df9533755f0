# A failed replacement left sessions without their leases

**Found by** an independent tester of clients (a model).

**Symptom.** After the new process died, listeners that had been in transit got no notification, and sessions that then released
their lease waited 14 s for `57P03`.

**Cause.** The dead process still held the lease. The writer answers reads, `Open` and `Close` only for the holder.

**Fix.** The old process takes the lease back with an empty request, and repeats the read.

**Cost.** None.

**Tests.** `resumed_listener_gets_notifications_after_the_new_process_dies`.
