# Unrelated legacy indexes, checks, triggers and views were dropped

**Found by** an independent tester of schema changes (a model).

**Symptom.** Dropping a column `"desc"` dropped an index with `DESC`. A rebuild lost a trigger `ON MAIN.t`. `CASCADE` dropped a
view whose `*` was another table's.

**Cause.** Dependencies were guessed from words, without their positions or scopes.

**Fix.** A word is a column only where an operand is expected. `ddl/outline.rs` binds qualifiers, stars and common tables
by scope, and `CASCADE` refuses where a name remains uncertain. A table's own triggers come from `tbl_name`.
`RENAME COLUMN` now stores the derived names of legacy constraints, which used to move to another constraint,
and no longer replaces a keyword in a check's source.

**Rejected.** SQLite's authorizer would be exact for names, but the translator has only queries on its connection.

**Test.** `unrelated_legacy_objects_stay` in the suite `sql`.
