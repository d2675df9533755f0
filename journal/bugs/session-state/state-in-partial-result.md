# Session state that a partial result had confirmed was lost silently

- **Found by:** an independent tester of the core (a model).
- **Symptom:** One `Query` or pipeline took an advisory lock or committed a temp table, returned over 256 KiB and then lost its writer.
  The session stayed open. Another session got the lock, and a `DELETE` emptied the permanent table of the same name.
- **Cause:** Only a request's final reply has the session's state, so the gateway took the session for one without any.
- **Fix:** The gateway counts the steps whose output it has delivered. If the text of one can create a temp object or a lock, a request without a final
  reply ends its session with `57P02`. The gateway applies the PRAGMAs of those steps to the session's state itself.
- **First fix:** The gateway also gave up on a request whose slow client had outlasted its `statement_timeout`, which then ended the session
  without any fault. For such a request, time that the writer waits for the client no longer counts. A confirmed PRAGMA ended the
  session too, although the promise is to restore it.
- **Not chosen:** Sending the state with each partial result would not protect sessions before `cluster upgrade`.
- **Cost:** A session also ends if such a step only tried to take a lock.
- **Test:** `tests/drivers/partial_results.rs`, and `slow_reader_keeps_the_lock_that_a_partial_result_confirmed` in the gateway's routing tests.
