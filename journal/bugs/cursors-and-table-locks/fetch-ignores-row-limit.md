# FETCH ignored the row limit of its execution

**Found by** a developer (a model), as a lead.

**Symptom.** An `Execute` of `FETCH ALL` with a limit of 2 returned all rows. PostgreSQL returns two, and keeps the others in the portal.

**Cause.** The gateway passed only the count of `FETCH` to the cursor.

**Fix.** The gateway runs the whole `FETCH`, and keeps the later rows in its portal like those of a cursor `WITH HOLD`.

**Rejected.** Fetching only up to the limit: the cursor would stay before rows that PostgreSQL has passed, as after asyncpg's `fetchrow`. Failing above the limit on held rows: pgJDBC with a fetch size
would get `54000` for a `FETCH ALL` of over 64 MiB, which works. Such a result still arrives at once.

**Test.** `fetch_obeys_the_row_limit_of_its_execution`.

**Cost.** Gateway memory for the held rows, until the portal ends.
