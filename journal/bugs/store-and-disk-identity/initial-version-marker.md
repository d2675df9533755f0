# Version 4 of empty controllers still reached a cluster in a rolling upgrade

**Found by** an independent tester of the operator's tools (a model), as a gap in [an earlier fix](foreign-cluster-version.md).

**Symptom.** Rarely, after the controllers' disks returned, every upgraded node used version 4 although the catalog had 3. Links to the last
release counted as cut, and acceptors waited for their disks to be recorded.

**Cause.** A connection between controllers starts at version 4, and counted that as a received marker of every cluster. A starting controller
sent the empty catalog's marker, and then read its own version 3. If no marker had come back by then, it sent the initial one.

**Fix.** Until it receives a marker, a connection has none to send back.

**Wrong guess.** The first test waited for a response between the two messages, and passed without the fix, since the response replaces that marker.

**Cost.** None.

**Test.** `initial_version_of_a_connection_is_not_reported_as_committed` in `crates/rpc/tests/versions.rs`.
