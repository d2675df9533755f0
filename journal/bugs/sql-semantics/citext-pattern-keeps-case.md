# `$1 LIKE pattern` did not ignore the case of a `citext` pattern

**Found by** an independent tester of SQL (a model).

**Symptom.** A list of blocked addresses missed `Bob@SPAM.com`. `replace` ignored a `citext` third argument, and `OPERATOR(pg_catalog.=)` ignored case.

**Cause.** The operators lacked their overloads for two `citext` values, so an untyped subject became `text`. An operator's schema was discarded.

**Fix.** Such a subject is `citext`. New overloads would have changed the stored text of correct definitions. The other two forms get `0A000`.

**Cost.** A definition that an earlier release stored with a literal subject keeps its result until it is created again.

**Test.** `tests/postgres/cases/registered_types.sql`.
