# The gateway did not charge parameters, nor count memory by database

**Found by** an independent tester of isolation (a model). `SET` under 990 savepoints held 1.3 GiB in one session. Stalled
uploads of 1 MB filled the reserve, and another database's message of 100 KB closed its session.

**Cause.** The snapshots of parameters had a limit but no charge. The reserve was granted by the size of a message.

**Fix.** Each set of values carries a charge, unless it is one of eight small ones. Every charge counts against its database,
and only a database that then uses at most 5 MiB may draw on the reserve.

**Cost.** One mutex at each login, and a second atomic update for each charge. Text that snapshots share is charged for each,
because a gateway's replacement copies it for each.

**Tests.** `parameters_under_savepoints_stay_within_the_limit` in `tests/isolation/memory.rs`, and
`small_messages_of_one_database_leave_the_reserve_to_others` in the gateway's `limits.rs`.
