# A successful `node replace` was reported as failed

- **Found by:** a developer (a model), in one run of the upgrade tests on a loaded machine.
- **Symptom:** The command failed with "did not answer: connection closed", although the new process had every session.
- **Cause:** A moved session releases its connection just before it leaves the session count. An old process that checked in between
  exited for lack of connections, while its reply still waited for the count to reach zero.
- **Wrong guess:** That the process exited before it had flushed the reply.
- **Fix:** Without connections, no session remains.
- **Cost:** None.
- **Test:** `old_process_reports_success_while_it_still_counts_a_moved_session` in `tests/replacement`.
