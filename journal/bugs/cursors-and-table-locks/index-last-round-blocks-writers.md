# The last round of `CREATE INDEX` held all writers for seconds

Found by an independent tester of storage (a model).

**Symptom.** A migration updated 600,000 rows while the build waited for it. Inserts into another table then waited for over 20 s.

**Cause.** The build counted the changed rows before its wait for the database, and not afterwards.

**Fix.** With over 2,048 changed rows, it gives the database back and catches up first. It does so at most four times, so that such commits cannot starve it.

**Test.** `index_catch_up::last_round_is_short_after_a_migration`.

**Cost.** A further wait for writers.
