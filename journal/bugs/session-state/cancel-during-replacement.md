# A cancel during a gateway's replacement dropped session state

**Found by** an independent tester of clients (a model).

**Symptom.** After a cancel request for an idle session during `tenure node replace`, its temp tables were gone and another
session got its advisory lock.

**Cause.** The cancel ended the empty request that moves the lease. The successor ignored that failure and confirmed the
session, and the writer obeyed the `Close` of the old process, which still held the lease.

**Fix.** A cancel does not apply to that request. After any other failure a session with temp objects or advisory locks
repeats it, and closes with `57P02` if no writer answers within 14 s.

**Tests.** `cancel_during_a_replacement_keeps_temp_objects_and_advisory_locks`.
