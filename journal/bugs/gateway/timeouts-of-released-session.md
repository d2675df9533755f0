# A session without a lease had the wrong `statement_timeout`

**Found by** an independent tester of clients (a model).

**Symptom.** Its own timeout did not end the 14 s wait for a lease, and the database's former limit applied to its next statement.

**Cause.** The wait had no timer, and the limit was applied before the writer could state the current one.

**Fix.** The wait ends 1 s after the timeout. The router applies the limit once it has the lease.

**Cost.** A wake that takes 1 s longer than the session's timeout fails its statement.

**Tests.** `timeout_ends_the_wait_for_a_lease`, `request_has_the_limit_that_arrived_with_its_lease`.
