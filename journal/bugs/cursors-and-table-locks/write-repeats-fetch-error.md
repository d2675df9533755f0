# A write repeated the error of a failed fetch

**Found by** a developer (a model), as a lead.

**Symptom.** In a session with a temp table, a `FETCH` failed with a division by zero. After `ROLLBACK TO`, the next write failed with the same error.

**Cause.** The writer kept the failed portal, and such a write first reads all portals to their ends.

**Fix.** Any error but a handoff's suspension closes the portal. The gateway already refused further fetches.

**Test.** `write_after_a_failed_fetch_does_not_get_its_error`.

**Cost.** None.
