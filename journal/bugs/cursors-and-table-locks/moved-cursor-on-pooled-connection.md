# A moved cursor ended its compute node

**Found by** an independent tester of the core (a model). fdb380dc had it too.

**Symptom.** After `SAVEPOINT s; CREATE TABLE ...; ROLLBACK TO s`, a `DECLARE` and a handoff, the second fetch of a `FOR UPDATE` cursor made the new node panic. Without the clause, the next write got `XX000`.

**Cause.** The rollback leaves an empty SQLite transaction, so the cursor ran on its session's connection. That flag moved, but the transaction did not. The new writer returned the connection to its pool with the cursor's statement still running.

**Fix.** The import clears the flag unless the session has temp objects or page writes. Returning the session's connection also closes every statement on it, so a forgotten case only runs the query again.

**Test.** `cursor_that_follows_an_undone_change_continues_after_a_handoff`.

**Cost.** None.
