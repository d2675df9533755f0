# The copy of a legacy key without `AUTOINCREMENT` generated no ids

**Found by** a developer (a model).

**Symptom.** After a restore, an `INSERT` without an id failed on an imported table with an `INTEGER PRIMARY KEY`.

**Cause.** `pg_dump` finds an identity through its sequence, and the catalog had none.

**Fix.** The catalog has a sequence whose value is the largest id. `pg_get_serial_sequence` still returns NULL, because ORMs call `setval` on its result.

That broke Rails' `reset_pk_sequence!`, which finds the sequence through `pg_depend`, as a tester of data (a model) showed. So `setval` succeeds if the key continues above its value anyway.

**Test.** `catalog_has_a_sequence_for_a_legacy_key_without_autoincrement`.

**Cost.** A program that finds the sequence through `pg_depend` or `pg_class` gets `0A000` for `nextval`, and for a `setval` above the largest id.
