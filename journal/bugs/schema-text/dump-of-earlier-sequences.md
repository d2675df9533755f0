# A dump lost a sequence of 0.1.0, and failed on one of 48f26e56

**Found by** an independent tester of upgrades (a model).

**Symptom.** The copy of a `serial` key from 0.1.0 generated no ids. `pg_dump` got `0A000` for a sequence from 48f26e56 that is no column's default.

**Cause.** The first has a counter without a definition, and the second a definition without a counter.

**Fix.** The catalog shows a sequence for each legacy `AUTOINCREMENT` key. A sequence without a counter reads as unused, and `ALTER SEQUENCE` with any option gives it one.

`nextval` of the second still got `0A000`, as it did in 48f26e56. So a statement that may use a sequence now requests a migration for each one without a counter. If it starts the
only transaction, it waits for that and runs again. Otherwise the migration runs once all sessions are idle.

**Rejected.** Adding the counter in the client's transaction, whose rollback would give the values again. A counter without a definition, which needs `sqlite_sequence`,
and a commit of marks cannot create that. A check at each wake, which would delay every database for a few.

**Left.** The error remains while other transactions are open, so that the schema change fails none of them.

**Tests.** `catalog_has_the_sequence_of_a_legacy_autoincrement_key`, `unowned_sequence_of_a_release_is_readable_after_the_upgrade`, and `migrated_definitions.rs` in the suite `engine`.

**Cost.** After a schema change, the first statement with a sequence function or a routine reads the definitions that have a sequence.
