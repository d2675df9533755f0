# A `STABLE` function saw the earlier parts of its `COPY`

**Found by** an independent tester of clients (a model), and in part by a developer (a model).

**Symptom.** A default such as "the highest batch number plus one" changed within one `COPY`: beyond 8 MiB, in a temp table and in an exclusive transaction. Under `READ COMMITTED` it also saw others' commits between two parts.
A `STABLE` `AFTER` trigger saw all rows of the `COPY`.

**Cause.** Each 256 KiB is an execution with its own snapshot. Only the write buffer could hide the earlier ones.

**Fix.** If the `INSERT` or one of its triggers can call a `STABLE` function, the writer only stores the parts: 2 MiB in the transaction, and the rest in a temp file that continues on disk. The last execution runs the triggers and all rows at one snapshot.
Each part takes the table's lock, so that no migration changes the columns meanwhile.

**Rejected.** A snapshot that outlives its execution would have to survive the switch from the buffer to pages, other sessions' commits and a handoff. Refusing the read would hit many right statements.

**Wrong guess.** The gateway reads only one count of skipped rows from an execution, so the first version reported too many copied rows.

**Cost.** Such a `COPY` needs disk space for its input, and postpones a handoff beyond 2 MiB. It reports a row's error only after the last row has arrived, so a later malformed line is reported first. The parts move in a handoff, so this needs cluster version 6.

**Tests.** `copy_parts.rs` in the suite `engine`, and `stable_function_has_one_snapshot_in_each_kind_of_copy` in the suite `postgres`.
