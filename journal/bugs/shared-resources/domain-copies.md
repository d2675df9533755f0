# A table copied a domain's checks without a limit

- **Found by:** an independent tester of tenant isolation (a model).
- **Symptom:** A `CREATE TABLE` of 15 KB with 1,900 columns of a domain whose check had 1 MB aborted the node.
- **Cause:** Each column gets a copy of its domain's checks and default. The limit on a script's size applied only after all copies were made.
- **Fix:** The copies of one table may have 16 MiB, which is checked after each.
- **Cost:** A table with more gets `54000`, also for a further column or a change of the domain.
- **Test:** `copies_of_a_domain` in `crates/engine/tests/engine/memory_growth.rs`.
