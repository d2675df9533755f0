# A large `COPY` was several statements

**Found by** an independent tester of clients (a model).

**Symptom.** A default of `statement_timestamp()` had another value for each 256 KiB of rows, and a `STABLE` function saw the earlier parts. Under `concurrency_control = optimistic`, an autocommit `COPY` whose trigger read a row got `40001` when that row changed.

**Cause.** Each part is a step of an ordinary transaction, with its own time and snapshot. Nobody keeps the rows to run it again.

**Fix.** The transaction keeps the first part's time and the length of its write buffer for the others. From cluster version 6 on, they move with a handoff. A `COPY` locks its reads in every mode, as an autocommit statement does.

That did not cover pages, so a `COPY` with a `STABLE` function now [runs in one step](../nested-statements/copy-snapshot.md).

**Rejected.** Taking the write lock at the start would stop all writers for as long as a client takes to send its data.

**Cost.** One more field in a moved transaction. Under `optimistic`, a write to what a `COPY`'s triggers have read waits for its transaction.

**Not fixed.** A `COPY` can still get `40001` where any transaction can under `hybrid`, as in a deadlock on its reads.

**Tests.** `copy_has_one_statement_time`, `large_copy_has_one_statement_time`, and `copy_parts.rs` in the suite `engine`.
