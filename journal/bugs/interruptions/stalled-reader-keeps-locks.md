# A stalled reader with a savepoint kept all its locks after its timeout

Found by a developer who reviewed [an earlier fix](slow-reader-loses-savepoints.md) (a model). No release has it.

**Symptom.** A client stopped reading a large result. Writers waited for 30 s, instead of 1.7 s.

**Cause.** The gateway no longer ended such a transaction, and the writer noticed a timeout or a cancel only once the client read on.

**Fix.** Under a savepoint, either one ends the wait for the client. The step fails, which releases what was locked after the savepoint.

**Not changed.** The locks from before the savepoint stay, as in PostgreSQL, since the client may still roll back to it and commit. The idle timeout bounds that.

**Test.** `streaming::timeout_of_a_stalled_reader_releases_the_locks_after_its_savepoint`.

**Cost.** None is known.
