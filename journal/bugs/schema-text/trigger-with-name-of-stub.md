# A trigger named like a stub did not fire

**Found by** an independent tester of upgrades (a model), by reading.

**Symptom.** With an imported trigger named `tenure trigger 019 of the audit log`, writes to its table got `42P17`. Other digits can disable it.

**Cause.** SQLite recognized the stub of a PostgreSQL trigger by the prefix of its name alone.

**Fix.** It also checks the stub's body.

**Test.** `legacy_trigger_with_the_name_of_a_stub_fires`.

**Cost.** None. If the name also has both numbers of a stub, the catalog and `DROP TRIGGER` know it by the part after them.
