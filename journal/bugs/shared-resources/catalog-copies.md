# Each session with a temp table kept its own catalog

- **Found by:** an independent tester of tenant isolation (a model).
- **Symptom:** 300 sessions that had a temp table and called `to_regclass` took 10 MiB each in a database with 1,200 functions, and the node aborted.
- **Cause:** A connection with temp objects cannot share the schema cache. Its copy of `pg_catalog` had no reservation, and stayed until the session ended. So did the body of each routine that it had called.
- **Fix:** A catalog reserves the size that the allocator has measured. A session keeps its own only while its database reserves less than 1/16 of the statements' budget, and otherwise frees it after the request. The cached bodies are reserved, and limited to 4 MiB.
- **Failed attempts:** A reservation alone was rejected, because idle sessions would then fill the budget and fail all large statements.
- **Cost:** Beyond that share, each request of such a session that reads the catalog loads it again.
- **Test:** `sessions_with_temp_tables_all_read_a_large_catalog` in `crates/engine/tests/engine/memory_growth.rs`.
