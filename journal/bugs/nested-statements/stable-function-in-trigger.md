# A `STABLE` function in a trigger had the wrong snapshot

**Found by** two independent testers (models), of the core and of the clients.

**Symptom.** In a trigger in SQLite's syntax, such a function did not see the row that had fired the trigger, so it stored outdated totals and passed a limit. A trigger function
that is itself `STABLE` saw the earlier rows of its statement.

**Cause.** The engine kept one snapshot for each statement that it had started. A statement of one of SQLite's triggers, or a foreign key's action, is a sub-program of that statement and got its
snapshot. A trigger's function got none.

**Fix.** Such a function now asks SQLite for the snapshot of the innermost executing statement. Each statement of a sub-program opens one of its own, if it can start such a function. Showing it all
writes would have been simpler, but the function would then see the earlier rows of a cascade, unlike in PostgreSQL.

A `COPY` had [the same mistake](copy-snapshot.md).

**Cost.** Without a write buffer, such a statement of a sub-program copies the pages that it changes.

**Tests.** `a_stable_function_has_the_snapshot_of_a_statement_in_a_trigger` in the suite `engine`, and
`statement_snapshots.sql` in the suite `postgres`.
