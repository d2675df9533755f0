# One statement pipeline and one checkpoint

**Problem.** The rules for admitting a statement were written for a client's statement and again for a routine's. The decision whether an
attempt counts was written for statements and again for the engine's own commands, and the second copy lacked the check for a reused key.
Three structs listed the positions that a rollback restores, each with its own subset. Both stages also needed a `Plan`, which belongs
to a connection, so no other thread could run the statement between them.

**Decision.**

| Part | Is | Needs |
| --- | --- | --- |
| `PlanDescriptor` | What both stages must know of a plan. It is `Copy`, and computed once for each plan | |
| `admit_statement` | Takes the known locks, and settles the snapshot | The descriptor, and the trees of locking clauses |
| `apply_outcome` | Validates an attempt, locks its reads, and adds them to the transaction | The descriptor and an `AccessOutcome` |
| `Checkpoint` | The length of each log of effects. `UndoLogs` finds those logs in a transaction, or in a running statement | |

None of them awaits or uses a connection. `statement/tests.rs` runs them with a `StatementAccess` that it calls directly, as the replay of a trace would.

**Cost.** The example `commit_cost` of 4a1ee97e and of d7c18c7a, in release builds without LTO. The times are medians and ranges of six simultaneous pairs on a
machine that was compiling, so they only exclude a large change. The instructions are one run under Cachegrind, with the setup, and with extra yields from its slow clock.

| Workload | µs before | µs after | Instructions after, relative |
| --- | --- | --- | --- |
| `read` | 2.11 (1.74-2.32) | 2.07 (1.75-2.37) | |
| `write` | 7.09 (5.93-7.99) | 7.46 (6.36-8.55) | 0.994 |
| `begin, read, write, commit` | 10.5 (8.9-10.9) | 10.9 (9.9-12.0) | 0.996 |
| `application` | 36.8 (31.6-41.0) | 38.1 (30.6-42.2) | |

**Options not taken.**

- *Locks in the checkpoint.* A restarted statement keeps its locks, a savepoint releases them and restores read locks, and an exception block never releases any.
- *Batches through `admit_statement`.* A batch takes no lock and has no transaction. Giving each member one would add the cost that batches exist to avoid.
- *The checkpoint as a nested field of a moved savepoint.* The bytes would be equal, but the golden schema of version 6 would change. `SavepointImage` keeps it.
