# The next writer reused the OID of a type that was rolled back

**Found by** a developer (a model), while fixing [the same reuse on one writer](reused-type-oid.md).

**Symptom.** A type was created, looked up and rolled back. After a handoff or a failover the next type got its OID, and asyncpg used the first one's fields.

**Cause.** Only the writer's memory had the first unused OID.

**Fix.** When a transaction with uncommitted definitions reads the catalog, the writer logs that floor beside it, like a sequence's mark. It is stored in the file header's change counter,
with the highest bit set. Nothing depends on that counter, every release preserves it, and changing it is no schema change. The transaction's commit restores the old value, unless a rollback to a
savepoint has left OIDs unused.

**Failed attempt.** Logging after every definition in a block. That also logged for migrations that show no OID, and the differential tests rightly saw records before a commit.
Rejected: `sqlite_sequence`, which a database may lack; the header's reserved bytes, which are all in use; and a field in the handoff, which a failover loses.

**Tests.** `no_later_writer_reuses_an_uncommitted_oid` and the two that follow it.

**Cost.** One small log record for each catalog read that follows a definition in the same transaction.

**Left.** No fix exists beside a writer of fdb380dc. It records no OID that it has rolled back, so a successor cannot know how many to skip, and it ignores the floor
and repeats OIDs by itself: `known_issue_writer_skips_an_oid_that_the_last_release_has_rolled_back`.
