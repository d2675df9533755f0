# Rebuilds after a handoff caused a statement timeout

- **Found by:** an independent tester of the core (a model).
- **Symptom:** After a handoff, a 1 ms `FETCH` got `57014` under `statement_timeout = 200`.
- **Cause:** The writer exempts a rebuild from the timeout, and the rebuilds of one handoff can take 2 s. The gateway gave up 1 s after the timeout.
- **Fix:** It waits 10 s if the transaction began at another writer.
- **Cost:** Such a transaction sees its timeout 9 s later if its writer is silent. A cancel is as fast as before.
- **Test:** `moved_transaction_has_time_for_its_rebuild` in the gateway's routing tests.
