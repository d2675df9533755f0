# `trust-disk` accepts a journal with a corrupt last segment (open)

**Found by** the developer (a model) of the fix in `bug-trusted-corrupt-journal.md`.

**Symptom.** Replay drops the synced entries from the damaged one on, and does not mark the directory incomplete. `trust-disk`
can then lose acknowledged commits.

**Cause.** Replay takes any entry of the last segment that does not verify for a torn write.

**Fix.** None was attempted, for lack of time.

**Test.** `known_issue_corrupt_last_segment_marks_the_directory_incomplete` in `crates/acceptor/src/journal/tests.rs`. It checks
the marker that prevents `trust-disk`, and does not run the command.
