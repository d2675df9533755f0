# `START WITH` was ignored when one statement turned a serial column into an identity

**Found by** an independent tester of schema changes (a model).

**Cause.** The start applied only to a key without `AUTOINCREMENT`, which the key loses at the end of the statement.

**Fix.** `ADD GENERATED` always applies its start.

**Test.** `quoted_types_identity_starts_and_legacy_constraint_names_hold` in the suite `sql`.
