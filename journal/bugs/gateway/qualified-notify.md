# `pg_catalog.pg_notify` was delivered in spite of `40001`

**Found by** an independent tester of clients (a model).

**Symptom.** A query with that call after its first column lost its reply, got the retryable `40001`, and had notified.

**Cause.** The test for calls with an effect skipped every name in `pg_catalog`, so the request counted as unable to commit.

**Fix.** The test knows the qualified and the quoted name, so the query gets `08007`.

**Cost.** None.

**Tests.** `only_a_call_of_an_unknown_name_counts`.
