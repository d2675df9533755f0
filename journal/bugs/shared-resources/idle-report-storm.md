# Idle reports overloaded a slow leader for good

**How it showed.** A soak at 18,000 wakes a minute was level for nine minutes. Then other work took the machine's CPU, and a controller was killed. In the
next five minutes there were over 20 elections, the compute nodes grew from 0.6 to 5.8 GiB and the controllers from 0.6 to 5.7 GiB. The cluster did not recover when the machine did.

**Cause.** A writer without sessions reports that each second, also while it stops. The host gave each report a task, which retried until the leader had committed it,
even after the writer had exited. Each retry was another proposal. Once the leader fell behind, its load therefore grew without bound.

**Fix.** A writer has one pending idle report. A shard sends at most 32 of them at once, and as many requests for session lists.
The leader answers a report during a stop without a proposal.

**Test.** `idle_reports_do_not_accumulate_while_the_controller_is_silent`.
