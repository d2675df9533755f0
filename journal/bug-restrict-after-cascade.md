# A cascade removed the row that `ON DELETE RESTRICT` should have protected

**Found by** a review of the manual's documented differences (a model).

**Cause.** SQLite runs a row's foreign key actions from the newest key to the oldest, each with all its consequences.

**Fix.** If a `DELETE`'s actions can reach a table with a `RESTRICT` key to its target, it checks that key for all matches first.
A patch to SQLite also checks a row's `RESTRICT` keys before its other actions, which covers updates and the rows that a cascade or trigger deletes.

**Cost.** Translating a `DELETE` scans `sqlite_schema` once more.

**Left.** SQLite runs cascades depth first and PostgreSQL breadth first, so a cascade through one parent can remove a child before its other,
restricted parent is deleted. Comparing all deleted parents and children in the engine was
rejected: it would fail the common deletion of a tenant whose items restrict its categories, which PostgreSQL allows.

**Tests.** `restrict_applies_before_another_keys_action`, `restrict_applies_to_cascades_triggers_and_updates` and
`known_issue_restrict_applies_before_the_cascade_of_another_parent` in the suite `sql`.
