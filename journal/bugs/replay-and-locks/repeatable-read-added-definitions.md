# A `REPEATABLE READ` routine failed after an unrelated `CREATE`

**Found by** an independent tester of the fixes (a model). No release has it.

**Symptom.** After another session's `CREATE TABLE`, `CREATE SEQUENCE` or first `ANALYZE`, any trigger or volatile function got `40001`.

**Cause.** For a statement with a routine, [an earlier fix](repeatable-read-old-definitions.md) counted every difference between the schemas.

**Fix.** Statistics are no definition. An added definition counts only if an existing one has its name, or the statement, a routine, a view or a trigger mentions it.

A changed or dropped definition [still counted](../cursors-and-table-locks/routine-fails-after-unused-change.md).

**Tests.** `routine_does_not_conflict_with_an_added_definition_that_it_cannot_use` and `routine_conflicts_with_an_added_definition_that_it_may_use`.
