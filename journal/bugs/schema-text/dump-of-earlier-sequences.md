# A dump lost a sequence of 0.1.0, and failed on one of 48f26e56

**Found by** an independent tester of upgrades (a model).

**Symptom.** The copy of a `serial` key from 0.1.0 generated no ids. `pg_dump` got `0A000` for a sequence from 48f26e56 that is no column's default.

**Cause.** The first has a counter without a definition, and the second a definition without a counter.

**Fix.** The catalog shows a sequence for each legacy `AUTOINCREMENT` key. A sequence without a counter reads as unused, and `ALTER SEQUENCE` with any option gives it one.

**Left.** `nextval` of the second still gets `0A000` until then, as it did in 48f26e56: the engine finds counters in definitions, and a query cannot change one.

**Tests.** `catalog_has_the_sequence_of_a_legacy_autoincrement_key`, `unowned_sequence_of_a_release_is_readable_after_the_upgrade`.

**Cost.** None.
