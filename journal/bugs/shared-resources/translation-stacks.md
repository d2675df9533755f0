# Deep expressions left uncharged stacks, and their translations took no turns

**Found by** an independent tester of isolation (a model), once. Repeated with 900 sessions of a query of 900 terms, the compute
node reached 1,433 MiB under a limit of 512 MiB, and another database waited 3.3 s. Stacks do not count against `RLIMIT_DATA`, so it did not abort.

**Cause.** Translation recurses on the statement's stack, whose pages stayed resident while the query ran. And a new request
is exempt from its database's queue, so all 900 translations ran back to back.

**Fix.** A translation waits for its database's slice, and then returns the unused pages of its stack. So does a deep stack
that goes back to the pool. The same load now takes 343 MiB and delays the other database by 0.15 s. Charging the greatest depth
at an allocation was tried first and was not enough, because the translator makes no allocation in SQLite.

**Cost.** One `madvise` for each uncached translation of 128 bytes or more.

**Test.** `stacks_of_deep_expressions_stay_within_the_limit` in `tests/isolation/memory.rs`.
