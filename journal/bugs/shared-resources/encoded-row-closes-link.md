# A row that grew in its encoding closed a link that databases share

- **Found by:** an independent tester of tenant isolation (a model).
- **Symptom:** A `SELECT` of seven `bigint[]` values in the binary format ended the open transactions of other databases with `40001`.
- **Cause:** The limit of 64 MiB applied to the stored values. Their encoding had six times the size, and exceeded the 256 MiB of a message between nodes.
- **Fix:** The encoded size is checked after each column, against 160 MiB and the node's memory.
- **Cost:** A row whose encoding has 160 to 256 MiB now gets `54000`.
- **Test:** `row_that_is_too_large_only_as_sent_fails_its_statement` in `crates/engine/tests/engine/memory_growth.rs`.
