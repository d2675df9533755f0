# Without a writer, a cancel in an implicit transaction took 6 s

**Found by** an independent tester of clients (a model).

**Symptom.** `57014` arrived after 5.9 s instead of 1 s.

**Cause.** The error waited for a `Rollback` request to the silent writer.

**Fix.** The router ends that transaction with a message that needs no reply.

**Tests.** `timeout_in_an_implicit_transaction_waits_for_no_rollback`.
