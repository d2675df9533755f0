# The schema generator declared a type that no longer exists

**Found by** the storage suite, in `schema_changes_exports_and_imports_keep_the_data`.

**Symptom.** The test failed with `42704` for the type `string`.

**Cause.** The test was outdated. A new definition [refuses unknown type names](unknown-type-name.md), as in PostgreSQL, and that change had not run this suite.

**Fix.** The generator declares `string` in the files that it imports, and `any`, which has the same affinity, elsewhere. Its seeds and checks are the same.

**Cost.** None.
