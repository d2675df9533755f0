# `REPEATABLE READ` referred to a parent that was newer than its snapshot

Found by an independent tester who followed up leads (a model).

**Symptom.** After reusing a freed key or changing the schema, a transaction could insert a child whose parent another had created since its snapshot. PostgreSQL gives `23503`.

**Cause.** Such statements run at the head. The parent's lock was compared only with later deletes.

**Fix.** After a reused key, a parent that a later commit has inserted gives `40001`. One that it has only updated does not.

**Still open.** A schema change moves the whole transaction to the head, if none of its reads has changed. Its queries then show that parent too, so it behaves like one that started later.
Refusing only the child would contradict those queries, and the private pages cannot be derived from the old snapshot. No fix was built
(`known_issue_repeatable_read_refuses_a_parent_that_is_newer_than_its_snapshot`).

**Test.** `row_versions::repeatable_read_refuses_a_newer_parent_after_it_reuses_a_key`.

**Cost.** `40001` instead of PostgreSQL's `23503`.
