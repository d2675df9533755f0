# A `Parse` of DDL failed against the schema of that moment

**Found by** an independent tester of clients (a model). pgJDBC with `prepareThreshold=-1` could not run `DROP TABLE t; CREATE TABLE t (...)`.

**Cause.** Describing a statement translated it, which checks DDL against the schema.

**Fix.** DDL is described without translation. Its errors, syntax errors too, come when it runs.

**Test.** `a_definition_is_described_although_it_cannot_run_yet` in the suite `engine`.
