# A wrong clock during a restore in place made later times select the wrong state

**Found by** an independent tester of dependencies (a model).

**Symptom.** With a leader that was ten minutes ahead, a time after the restore gave the replaced state. With one that was behind, a time before it gave the restored state.

**Cause.** The leader's time alone chose between a database and its predecessor.

**Fix.** The page server gives the successor's first LSN the median of three clocks: the leader's, its own and the store's. If that time and the catalog's put the requested one on
different sides, a commit decides: a later one of the predecessor, or an earlier one of the successor. Otherwise the call fails and names both LSNs.
It also fails if both times agree, but a commit lies on their wrong side. That covers a host with both nodes, and restores by earlier releases, which have only the leader's time.

**Rejected.** Comparing only the commits misses a wrong clock while the database is idle, and would trust a writer whose clock is wrong.
Testing the commits against the leader's time alone refused times that the page server's had decided.

**Cost.** Up to five more page server calls for each restore that a time passes, and one `HEAD` request in a restore. A writer whose clock is over 5 s off can make the times
between the two commits around a restore ambiguous. Two wrong clocks still go unnoticed if no commit lies within their error.

**Test.** `time_selects_its_side_of_a_restore_whose_leader_was_behind`, and the three beside it.
