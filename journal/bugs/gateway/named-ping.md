# pgJDBC's ping postponed every handoff

**Found by** an independent tester of clients (a model).

**Symptom.** After five calls of `isValid`, the session was pinned for `prepared_statement`.

**Cause.** The driver names its empty statement, and every named statement counted.

**Fix.** An empty one does not.

**Cost.** None.

**Tests.** `empty_named_statement_pins_no_writer`.
