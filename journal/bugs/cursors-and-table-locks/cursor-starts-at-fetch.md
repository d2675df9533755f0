# A cursor read as of its first fetch

**Found by** an independent tester of transactions (a model).

**Symptom.** A cursor that called any stored function returned rows that were written after its `DECLARE`. So did every cursor beside a temp table or a schema change, if a function wrote them.

**Cause.** The gateway did not declare a query whose text may call a routine, since starting it could write. And the writer closed a declared query on the session's own connection before a write,
trusting the gateway to have started it. The gateway takes `SELECT f()` for a read.

**Fix.** From cluster version 6 the gateway declares every query, and the writer decides by its plan what it can start without an effect. Before a write, it reads the values of a declared query on the
session's connection, and encodes them once the first fetch has chosen the formats.

**Rejected.** Starting such cursors in the gateway before each call of a routine: a binary `FETCH` would then be refused.

**Tests.** `cursor_with_a_function_starts_at_its_declaration`, `cursor_beside_a_temp_table_sees_no_later_write_of_a_function` and `fetched_rows`.

**Cost.** A cursor with read values postpones a handoff. One that has a locking clause and a volatile call, or must make all calls at once, still starts at its first fetch.

**A missed case.** An independent tester of the core (a model) found that a `FOR UPDATE` cursor still saw a function's writes, because the writer read the values of no locking query. It now does, with their keys
and the recheck of a fetch (`declared_locking_cursor_sees_no_write_of_a_function`). So a volatile call locks all rows of such a cursor early, as any other write does.
It also discarded the values of a query that reads a setting. They now stay, and a fetch under other settings gets `0A000` (`declared_cursor_that_reads_a_setting_sees_no_write_of_a_function`).
At first only the first fetch checked that, so a later one returned the old value, as an independent tester of the fix (a model) found.

**Still open.** A cursor that starts at its first fetch sees the writes of a function that precedes it (`known_issue_declared_locking_cursor_with_a_volatile_call_sees_no_write_of_a_function`), as an independent tester of the fixes (a model) found.
Beside a temp table, so does one whose values exceed 64 MiB or raise an error. Starting it before each volatile call would make its calls and take its locks early, and refuse the commit if it is then fetched only in part.
No code was attempted.

**Later.** The open wrong answer is now [an error](guards-for-late-and-early-cursors.md).
