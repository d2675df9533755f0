# Some violations had no schema, table or constraint

**Found by** an independent tester of queries (a model).

**Symptom.** `COPY`, a deferred foreign key, a domain's check, a new constraint of a table or domain and a new unique index gave errors without these fields. A foreign key outside `public` named its schema as the table, and a change of type named `t (altered)`.

**Cause.** Only the errors of SQLite's own step were described. A function's error replaces that one, and the foreign key's message did not double the quotes of a stored name.

**Fix.** Each of these paths now passes through `violations.rs`. A domain is found by its message, since stored checks have nothing else.

**Wrong guess.** Describing SQLite's error was expected to cover `pg_raise`. The first fix also took a duplicate in an index of only expressions for a failed build, which `violation_has_the_fields_of_postgresql` showed.

**Cost.** The messages of new constraints and indexes changed. If two schemas have a domain and a check with the same names, the schema is omitted.

**Test.** `crates/engine/tests/engine/violation_reports.rs`.
