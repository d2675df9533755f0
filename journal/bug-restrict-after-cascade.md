# A cascade removed the row that `ON DELETE RESTRICT` should have protected

**Found by** a review of the manual's documented differences (a model).

**Cause.** SQLite runs a row's foreign key actions from the newest key to the oldest, each with all its consequences.

**Fix.** If a `DELETE`'s actions can reach a table with a `RESTRICT` key to its target, it checks that key for all matches first.

**Cost.** Translating a `DELETE` scans `sqlite_schema` once more.

**Left.** A row that a cascade or a trigger deletes is not checked this way. Comparing all deleted parents and children in the engine was
rejected: it would fail the common deletion of a tenant whose items restrict its categories, which PostgreSQL allows.

**Tests.** `restrict_applies_before_another_keys_action` and `known_issue_restrict_applies_to_a_cascaded_delete` in the suite `sql`.
