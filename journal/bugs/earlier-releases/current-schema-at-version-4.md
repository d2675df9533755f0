# A definition with `current_schema()` was refused during a rolling upgrade

**Found by** an independent tester of upgrades (a model).

**Symptom.** A view or default that 48f26e56 accepts got `0A000` until `cluster upgrade`.

**Cause.** The call had become one of a function that the previous release lacks.

**Fix.** At version 4 a definition gets the legacy function. That always returned `public`, which is wrong under another `search_path`. An index can hold its result, so it cannot return another, and now fails there.

**Cost.** Such a definition, also one of an earlier release, gets `0A000` in a session whose current schema is not `public`, until it is created again.

**Test.** `view_calls_current_schema_at_version_4`.
