# An acceptor that had discarded its journal could be trusted

**Found by** an independent tester of the fixes to node identity (a model).

**Symptom.** `trust-disk` was suggested and accepted for an acceptor that had just set corrupt segments aside, and 252 of 300 commits were lost.

**Cause.** Only a directory without this cluster's id was marked incomplete.

**Fix.** Replay writes `logs.incomplete` before it discards a segment or removes a first segment with a damaged header, and if there is no segment.

It missed [the last segment and full disks](trusted-corrupt-last-segment.md).

**Cost.** Such a database waits for the missing acceptor or its replacement.

**Test.** `detected_loss_of_entries_marks_the_directory_incomplete` in `crates/acceptor/src/journal/tests.rs`.
