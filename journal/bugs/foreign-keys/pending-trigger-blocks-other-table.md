# Pending trigger events blocked changes of other tables

**Found by** an independent tester of clients (a model).

**Symptom.** With a deferred event on `item`, `CREATE TABLE item_archive` and a view of `item` got `55006`.

**Cause.** The check searched the generated statements for the table's name as a substring.

**Fix.** It compares tokens, and only those that name the object which a statement changes.

**Cost.** Dropping the trigger itself now always gets `55006`. It used to depend on its name, and otherwise failed the commit. PostgreSQL discards the events.

**Test.** `tests/postgres/cases/key_changes.sql`.
