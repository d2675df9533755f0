# Three errors that a handoff caused

- **Found by:** independent testers of client histories and of the cluster (models).
- **Symptom:** A transaction that had read `pragma_table_list` or `module_list` got `40001`. A read that outlasted a
  handoff got `58030` after a page server's drain. A lock wait failed after about 500 handoffs.
- **Cause:** Both lists depend on a connection's history. The controller configured only the current writer and its
  candidate. The gateway charged all holds of a request to one timeout.
- **Fix:** A patch to SQLite sorts `table_list`, and a replay does not compare a query that reads only `module_list`.
  The controller also configures a writer that outlasts its removal. Each suspension restarts the timeout.
- **Cost:** One call for each late read that lasts over 6 s, and for each change of its configuration.
- **Test:** `lists_of_tables_and_modules_do_not_fail_a_rebuild` in `crates/engine/tests/engine/connection_state.rs`,
  `read_on_the_old_node_follows_a_change_of_page_servers` in `tests/faults/moving_transactions/late_reads.rs`, and
  `each_handoff_has_its_own_hold_timeout` in `crates/gateway/tests/routing/resumption.rs`.
