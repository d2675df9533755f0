# Slow syncs stalled a database behind one large commit

**Symptom.** On a busy machine, an `UPDATE` of 11 MB twice kept its database from committing for 7-9 s.

**Cause.** A commit of over 8 MiB is logged as [staged records](../../decisions/storage/staged-commits.md) of 128 KiB, and each waited until the previous one was
durable. That is 85 syncs in a row under the write lock. With 80 ms added to each `fdatasync`, the statement took 6.8 s instead of 0.25 s, and so did an insert into another table.
That the two stalls had this cause is inferred from the matching duration.

**Fix.** The number of records between two waits doubles, up to 32, while a wait takes at least 4 ms and at most 1.5 times as long as the previous one. Otherwise it halves.
A fast disk keeps one record, and a slow link one or two, so neighbours wait behind about as much as before.

With the delay of 80 ms, the statement then took 2.1 s, in one local run.

**Test.** `window_grows_only_under_a_long_latency`.
