# `UPDATE ... SET id = NULL` got `42804`

**Found by** an independent tester of the core (a model).

**Symptom.** The error was a type mismatch instead of `23502`, if the table had a `BEFORE INSERT` function or an `AUTOINCREMENT` key.

**Cause.** An `UPDATE` shared the exemptions of an `INSERT`, where something can still replace NULL in the key.

**Fix.** Assignments have none of them.

**Cost.** None. A `BEFORE UPDATE` function still cannot replace NULL in an integer primary key: the statement gets `23502`.

**Test.** `tests/postgres/cases/key_changes.sql`, and `rowids.rs` in the suite `engine`.
