# An insert without a parent did not wait for its duplicate

**Found by** a developer's comparison of schedules with PostgreSQL (a model).

**Symptom.** It got `23503` at once beside an uncommitted insert of its key. PostgreSQL waits, and then gives `23505` or applies `ON CONFLICT`.

**Cause.** An insert of one row checks its parent before it writes, so that it needs no statement journal. Only the write locked its keys.

**Fix.** Before it reports the missing parent, it locks the keys that its uniqueness checks have not found.

**Rejected.** Queuing the check would give each row of a `COPY` that writes pages a statement journal.

**Test.** `isolation::insert_without_a_parent_waits_for_its_duplicate`.

**Cost.** A copy of each such key.
