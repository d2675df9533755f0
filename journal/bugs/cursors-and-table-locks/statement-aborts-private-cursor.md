# A statement without an effect broke a cursor beside a temp table

**Found by** an independent tester of the core (a model). fdb380dc had it too.

**Symptom.** After `DROP TABLE IF EXISTS absent`, the first fetch of a `FOR UPDATE` cursor got `XX000`. After a query had failed under a savepoint, the next fetch of any cursor, or any write, got `57014`.

**Cause.** Such a cursor's SQLite statement stays on the session's connection. One that had not started held no read, so the end of the step closed its view. One that had started was aborted with the failed query.

**Fix.** A portal keeps no such statement before its first row, and an error closes the others. The next fetch runs the query again and skips the produced rows.

**Test.** `cursor_on_the_connection_of_its_session_outlasts_a_statement_without_an_effect`.

**Cost.** That repetition, after each error.
