# Cached plans filled a compute node's working memory

**Found by** an independent tester of isolation (a model).

**Symptom.** After about 1,000 different queries of a `UNION ALL` view over 60 tables, the database and its neighbors got `53200`
for as long as the database stayed active, although no statement was running.

**Cause.** A connection's caches of plans and of templates were bounded by their entry count and SQL text. Each of these short queries
compiled to 470 KB, and nothing evicted a plan when memory ran low.

**Fix.** Each cache also counts the size of its programs, and evicts above 64 MiB, or above 1 MiB while the database or the node uses
half of its limit. Eviction runs before each compilation, and on idle connections whenever one returns to the pool. The second alone
would miss a connection that a transaction or a temp table keeps. A database without requests frees its plans when it becomes idle, as before.

That still let plans hold half of the budget, so a large statement could get `53200` because of them. Evicting at the refused
allocation was rejected: it can free neither its own connection's plans nor another thread's. Instead plans have an allowance
of an eighth of each limit, which does not count against it, and above which caches evict. Only each cache's last 1 MiB can exceed it.

**Cost**, not measured: one pass over each newly compiled program, and more compilation while memory is low.

**Test.** `cached_plans_do_not_exhaust_working_memory` and `cached_plans_take_no_memory_from_a_large_statement` in `crates/engine/tests/engine/memory_limits.rs`.
