# Memory without a reservation aborted a compute node

- **Found by:** an independent tester of tenant isolation (a model).
- **Symptom:** Five kinds of statement each took a node past twice its `--memory-limit`, which ended every database on it.
- **Cause:** Only SQLite's allocator can refuse. Each place that grows in Rust must reserve by itself, and a forgotten one had no bound at all.
- **Fix:** Each known place now reserves, as the entries beside this one describe. For the others, `CountingAllocator` counts the heap, and each coroutine its own growth. A statement that has grown by 4 MiB gets `53200` at its next unit of work while the heap without the page caches exceeds 3/4 of the limit. Above the whole limit, 256 KiB suffice.
- **Failed attempts:** Charging each coroutine's growth to its database was rejected. Memory that one thread allocates and another frees makes that count drift: a test measured 230 MB for statements that held almost none. So it only chooses the statement that fails, once the exact count of the process is too large.
- **Cost:** An addition and a comparison for each allocation, which were not timed. A loop that neither records work nor builds a large value is not stopped, nor is a translation on a background thread.
- **Test:** `statement_stops_at_the_limit_of_the_heap` in `crates/engine/tests/engine/memory_growth.rs`. The file's other tests scale lists, depths and values, and bound the heap's peak by four times the budget.
