# A cursor with a volatile call returned rows from after its DECLARE

**Found by** an independent tester of the engine (a model).

**Symptom.** Under `READ COMMITTED`, a cursor with `nextval` beside a conditional subquery returned a row that another session had inserted between `DECLARE` and the first fetch.

**Cause.** A query that cannot be [divided](calls-for-unfetched-rows.md) starts at its first fetch, which took a new snapshot.

**Fix.** The declaration keeps its snapshot, and the first attempt of the fetch runs at it. Routines must still see the head, so the attempt is repeated there if one uses a table after the query's own tables have changed.

**Test.** `undivided_cursor_has_the_rows_of_its_declaration`.

**Cost.** Such a declaration postpones a handoff until its first fetch.

**Still open.** That repetition (`known_issue_undivided_cursor_with_a_writing_call_has_the_rows_of_its_declaration`), since a connection has one snapshot. The same holds in a session with temp objects, after any schema change,
and for an input of over 16 MiB. Running the query at `DECLARE` would make its writes early, and refuse the commit of a cursor that is never fetched. A `40001` would hit changes that do not affect the result.
[Dividing the query under its limit](calls-for-unfetched-rows.md) passed that test, and was undone because it made right transactions fail.

**Later.** The open wrong answer is now [an error](guards-for-late-and-early-cursors.md).
