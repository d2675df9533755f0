# One commit queue, and an executor that applies its batches

**Problem.** A writer's thread ran statements and also applied every commit to the B-trees, which took a fifth of its time. Commits that found the
write lock taken went one at a time. This is the first step towards a database on several cores.

**Decision.** The writer's thread stays the only owner of locks, validation and the order of commits. An executor computes a function of an immutable input:
the head's pages and a batch's changes give new pages and a record. [The steps](../../../docs/architecture.md#the-commit-queue) are validate, apply and publish.

| Choice | Reason |
| --- | --- |
| The apply is speculative. An interrupt of any member, a freeze, a miss or a timeout discards it | No rule of cancels, handoffs or durability had to learn of a second thread. A stuck executor costs 10 ms |
| A refused commit takes the old path | That path already reports each error to the right session |
| The driver is a future that any waiter polls | The engine spawns no task, and a dropped request cannot orphan the queue |
| Executors are workers of a second pool, at normal priority | They reuse the workers' connections and messages. A long query never delays a commit |
| The page table is the workers' `PageDirectory`, to which the cache now adds each page at once while an executor is in use | It has only head versions, which suffices under the write lock |
| A batch leaves the thread only if three `COMMIT`s arrive among 16 requests | A light load and a hot row seldom have that many |
| The executor also compares each page with its predecessor, for the history | On the writer's thread both were cache misses, and took 5% of its time |

**Invariants.** A queued commit's state only advances, and the driver ends only with an empty queue; both are assertions. Publishing fails unless the
batch's base is still the head. The tests' executor runs on the test's thread, and a seed decides when it answers. `TENURE_EXECUTOR_SEED` gives one to every engine test.

**Options not taken.**

- *A freeze that waits for the running batch.* A descheduled executor would lengthen a handoff.
- *Several batches in flight.* Each needs its predecessor's pages, and one discarded batch would discard the rest.
- *A page table with old versions.* Statements on executors will need it. Apply jobs do not.

**Later.** [Several executors](commit-parts.md) now apply a batch, and the page table has old versions.

[Measurements](../../measurements/writer-under-load.md) show a small gain for some loads, and a loss for another.
