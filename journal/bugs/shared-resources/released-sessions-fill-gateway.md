# One database could take all of a gateway's connections

**Symptom:** With `idle_lease_timeout_ms` and `max_sessions` of 5, one client opened connections until every other database got `53300`.

**Cause:** `max_sessions` counts leases, and was the only limit for one database.

**Fix:** A login to a database that releases leases must leave one free connection for every 32 that the database has on the gateway. So one database can still use 97% of them.

**Test:** `sessions_that_release_leases_leave_connections_to_other_databases` in `tests/isolation/limits.rs`.
