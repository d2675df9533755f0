# A timeout gave a declared cursor a newer snapshot

**Found by** an independent tester of the core (a model), as a cycle in a checked history.

**Symptom.** Under `READ COMMITTED`, a write got `57014` between `DECLARE` and the first fetch. After `ROLLBACK TO`, the cursor returned a later commit.

**Cause.** The gateway starts each declared cursor before a write. The timeout hit that step, which had already removed the declaration. The first fetch then started the query at the head.

**Fix.** A step that requests no row restores the declaration after any error.

**Test.** `cursor_keeps_its_declaration_after_an_error_before_its_first_fetch`.

**Cost.** None.
