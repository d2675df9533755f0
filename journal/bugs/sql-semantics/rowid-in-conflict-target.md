# `ON CONFLICT (id, tenant)` got `42P10`

**Found by** an independent tester of queries (a model).

**Symptom.** The target matched no unique index that had an integer primary key among its columns.

**Cause.** SQLite resolves that name to the rowid, and the index names it by its position.

**Fix.** `483-rowid-in-conflict-target.patch` compares both as the rowid.

**Cost.** None.

**Test.** `tests/postgres/cases/rare_writes.sql`.
