# Background uploads starved the reads of failovers

**Symptom.** With 50,000 databases awake, clients waited up to 47 s after a zone's pause. The object store was saturated.

**Cause.** A page server runs at most 64 reads, but ran any number of index loads and small uploads. Each database that gets a new uploader needs both,
so reads got a small share of the store. Queued wakes also starved the prefetch of busy databases, and the leader planned the lowest ids first.

**Fix.** Work that no request waits for runs 32 at a time. Larger and busy databases go first. [Mass failovers](../../decisions/control-plane/mass-failovers.md#the-long-waits) has the figures, and what remains.

**Tests.** `read_overtakes_the_index_loads_that_no_request_waits_for`, `flush_overtakes_the_uploads_of_quiet_databases`, `queued_wakes_do_not_starve_prefetch`
and `large_database_fails_over_first_without_a_waiting_client`.
