# A domain outlived its sequence, and `CASCADE` dropped no default

**Found by** the developer, with schema changes that were compared with PostgreSQL.

**Symptom.** `DROP SEQUENCE` succeeded under a domain without columns, whose default then took values from the next new sequence. `DROP TABLE`, `DROP COLUMN` and `DROP SCHEMA`
got `2BP01` despite `CASCADE` if a default used one of their sequences.

**Cause.** The check for uses read only `sqlite_schema`, which has no domains, and a counter's name is free again after its drop. Only `DROP SEQUENCE` dropped dependent defaults.

**Fix.** The check includes domains. Each cascading drop lists its counters, and one step at the statement's end drops the defaults and domains that use them.
Doing that at once was rejected, because an open table editor would write back its earlier copy of a referencing table.

**Wrong guess.** A domain could also name a temp table's counter, so the new check refused every change of that table. Each session reuses such names, and that default now gets `0A000`.

**Tests.** `tests/postgres/cases/compound_changes.sql` and `default_cannot_use_a_sequence_that_ends_with_the_session`.

**Left.** A domain that has already lost its sequence needs `SET DEFAULT` or `DROP DEFAULT`.
