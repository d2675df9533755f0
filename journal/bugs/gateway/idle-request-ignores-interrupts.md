# The request that restarts the idle timeout ignored interrupts

**Found by** an independent tester of clients (a model).

**Symptom.** With a silent writer, `SET LOCAL` or the `Sync` after a `57014` waited about 6 s, in spite of a `statement_timeout` of 1 s or a cancel. No release had this.

**Cause.** The empty request that keeps an active transaction from its idle timeout had no steps, and so no timeout. It was also sent right after a request that had failed.

**Fix.** It has the interrupts of one statement. It is not sent after a failure, or for a transaction that the router has given up.

**Rejected.** A message without a reply would delay nobody, but a handoff can lose it, and the successor knows only the remaining time of the timeout.

**Cost.** If the writer stays silent for 1 s after the interrupt, the transaction is rolled back, and its next statement gets `40001`.

**Test.** `interrupt_ends_the_request_that_restarts_the_idle_timeout`.
