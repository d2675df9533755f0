# A wrong clock during a restore in place made later times select the wrong state

**Found by** an independent tester of dependencies (a model).

**Symptom.** With a leader that was ten minutes ahead, a time after the restore gave the replaced state. With one that was behind, a time before it gave the restored state.

**Cause.** The leader's time alone chose between a database and its predecessor.

**Fix.** The page server gives the successor's first LSN the store's time, if that differs from the leader's. If the store is over 15 minutes from the page server, it takes the median of the three. If that time and the catalog's put the requested one on
different sides, a commit decides: a later one of the predecessor, or an earlier one of the successor. Otherwise the call fails and names both LSNs.
It also fails if both times agree, but a commit lies on their wrong side. That covers a host with both nodes and the store, and restores by earlier releases, which have only the leader's time.

**Failed attempt.** The first fix always took the median. A host with the leader and the page server outvoted the store, and while no commit followed, a time after the restore gave the replaced state.

**Rejected.** Comparing only the commits misses a wrong clock while the database is idle, and would trust a writer whose clock is wrong.
Testing the commits against the leader's time alone refused times that the page server's had decided.

**Cost.** Up to five more page server calls for each restore that a time passes, and one `HEAD` request in a restore. A writer whose clock is over 5 s off can make the times
between the two commits around a restore ambiguous. So can a wrong clock of the store, for the times within its error.

**Still open.** If no commit lies within the error, it goes unnoticed when the store shares it, or when both nodes are over 15 minutes off, which S3 refuses. Believing such a store would let one clock that is years off make every later time ambiguous.

**Test.** `time_selects_its_side_of_a_restore_whose_leader_was_behind`, and those beside it. `known_issue_no_time_selects_the_other_side_of_a_restore_on_a_host_that_is_far_ahead` shows the rest.

**Later.** The page server now takes the store's time however far off it is, which turns that test's wrong state into the error. A store whose clock is years off
makes times ambiguous, but selects no wrong state. Refusing every time between the two commits around a restore was rejected: an idle database
could then never again be read by time. If the leader, the page server and the store all share one error, the restore has that time, as a commit has its writer's.
