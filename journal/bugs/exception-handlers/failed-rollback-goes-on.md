# A transaction went on after half of a rollback

**Found by** an independent tester of SQLite's assumptions (a model).

**Symptom.** A block's rollback failed on a full spill disk or a damaged spill file. An outer handler or `ROLLBACK TO` then succeeded, and most of the block's
updates were committed, beside an index that lacked them.

**Cause.** A failed playback left the pager's offset in the middle of the journal, where the next rollback took it for the end. SQLite itself never goes on after such
a failure. The engine also cleared the task's failure before the rollback, which is what lets a rollback exceed the limits on space.

**Fix.** A failed rollback of a block ends SQLite's transaction, and with it the client's. The pager keeps the journal's end in any case, and the failure stays set
during the rollback. A sweep over `max_size_bytes` found no further trigger.

**Cost.** Such a failure discards the transaction's savepoints.

**Test.** `block_is_atomic_at_every_limit_of_space` in `crates/engine/tests/engine/subtransactions.rs`. No test damages a spill file.
