# A write after an error committed before the `Sync`

**Found by** an independent tester of clients (a model).

**Symptom.** In the pipeline Execute, Query, Execute, Sync, the first statement failed and the last one committed.

**Cause.** The `Query` shared a request with the failed message, and its `ReadyForQuery` ended the skipping.

**Fix.** The earlier messages run first. After their error, the `Query` is skipped like any other message.

**Cost.** One more request in such a pipeline.

**Tests.** `error_skips_a_query_and_all_other_messages_up_to_the_sync`.
