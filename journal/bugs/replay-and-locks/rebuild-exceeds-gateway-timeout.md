# Rebuilds after a handoff caused a statement timeout

- **Found by:** an independent tester of the core (a model).
- **Symptom:** After a handoff, a 1 ms `FETCH` got `57014` under `statement_timeout = 200`.
- **Cause:** The writer exempts a rebuild from the timeout, and the rebuilds of one handoff can take 2 s. The gateway gave up 1 s after the timeout.
- **Fix:** The writer reports a running rebuild every 250 ms, for up to 10 s, and each report restarts the gateway's timeout.
  The report is an empty partial result, which the last release's gateways accept too.
- **First fix:** The gateway waited 10 s if the transaction began at another writer. That broke the promised 1 s with a silent writer.
- **Cost:** An allocation and a timer for each request of a transaction under `statement_timeout`. Not measured.
- **Test:** `moved_transaction_has_time_for_its_rebuild` in the gateway's routing tests, and `slow_rebuild_causes_no_statement_timeout` in `tests/main_job`.
