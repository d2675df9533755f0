# Each statement with a routine closed its SQLite connection

**Found by** an independent tester of the fixes (a model). No release has it.

**Symptom.** An update by key with a PL/pgSQL trigger took 1.8 ms of CPU time instead of 0.2 ms.

**Cause.** A page snapshot opened the temp database to save its pages, and the pool keeps no connection that has one.

**Fix.** The snapshot opens nothing. A temp database that opens during it starts to save pages then. That costs nothing.

The bug had hidden the reuse of a connection after a snapshot. Its end clears the pagers' pointers, and each run of a plan with nested statements sets its own.

**Tests.** `connection_returns_to_the_pool_without_its_snapshot` and `temp_database_that_opens_during_a_snapshot_saves_its_pages`.
