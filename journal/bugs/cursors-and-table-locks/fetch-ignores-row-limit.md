# FETCH ignores the row limit of its execution (open)

**Found by** a developer (a model), as a lead.

**Symptom.** An `Execute` of `FETCH ALL` with a limit of 2 returns all rows. PostgreSQL returns two, and keeps the others in the portal.

**Cause.** The gateway passes only the count of `FETCH` to the cursor.

**Rejected.** Fetching only up to the limit: the cursor would stay before rows that PostgreSQL has passed, as after asyncpg's `fetchrow`. Holding the rest in the gateway: pgJDBC with a fetch size
would get `54000` for a `FETCH ALL` of over 64 MiB, which works today.

**Test.** `known_issue_fetch_obeys_the_row_limit_of_its_execution`.
