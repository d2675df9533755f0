# A large `COPY` had several statement times

**Found by** an independent tester of clients (a model).

**Symptom.** A default of `statement_timestamp()` had another value for each 256 KiB of rows.

**Cause.** Each part is a step, and each step reads the clock.

**Fix.** The transaction keeps the time of the first part for the others. From cluster version 6 on, it moves with a handoff.

**Cost.** One more field in a moved transaction.

**Not fixed.** Under `concurrency_control = optimistic`, an autocommit `COPY` of several parts can get `40001`, because nobody keeps its rows to run it again. Taking the write lock at its start would instead stop all writers for as long as a client takes to send its data.

**Tests.** `copy_has_one_statement_time` and `large_copy_has_one_statement_time`.
