# A `BEGIN ATOMIC` body made harmless migrations fail

**Found by** an independent tester of the fixes (a model). No release had it.

**Symptom.** `ADD COLUMN` got `0A000` beside a body with an inner `SELECT *` or with column aliases, and dropping a primary key got it beside `INSERT ... SELECT`.

**Cause.** The [check of a body's names](routine-body-binds-again.md) counted the columns of every `*`, also of those that the translator adds.

**Fix.** A `*` in a common table, a subquery in `FROM` or `EXISTS` counts only through what reads it: a name with its type, a column alias, a sort key or a whole row.
With `DISTINCT`, a set operation or a positional key, all of its columns still count.

**Test.** `crates/engine/tests/engine/standard_bodies.rs` has the changes that must succeed, those that must fail, and a `known_issue_` test for a positional key.

**Cost.** Some harmless changes are still refused in those last forms.
