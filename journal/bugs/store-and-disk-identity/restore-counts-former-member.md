# A restore missed that two of a log's acceptors were absent (partly open)

**Found by** an independent tester of the fleet (a model). fdb380dc has it too.

**Symptom.** A restore succeeded without `--trust-disks` and lost acknowledged commits, although the two absent acceptors returned intact.

**Cause.** [The check](restore-from-minority.md) took any two copies of a log for a majority, also that of a member which had been replaced while it was down. And it counted only the backup's acceptors as lost.

**Fix.** A copy counts if it has the newest term, or if its acceptor has joined the log since the backup. A stopped database changes its members without a term, so it needs all three copies. With fewer, the restore
fails if the lost acceptors could be a majority of any log. Those include the ones that the store has recorded since the backup.

**Failed attempts.** Requiring three copies with the newest term refused a log with one lost member beside one retired acceptor, which an existing test expects to succeed.
And an acceptor that was removed before the backup and came back kept its old record, so it passed for removed. Its registration now renews the record.

**Still open.** A member that joined after the backup and was then replaced while it was down looks like one that has only missed an election. So do two members that were replaced while their database was stopped.
Neither a log nor the store has the membership. Refusing those states would refuse every restore after two acceptors were retired. A fix must record each membership in the store before its first commit.

**Cost.** If two acceptors of different zones are absent, a stopped database with one absent member needs `--trust-disks` too. So does it after the loss of a zone with an acceptor that the backup lacks, whose zone is unknown.
One request and one catalog rule in cluster version 6.

**Test.** `restore_refuses_to_omit_two_added_acceptors`, `restore_needs_no_acceptor_that_was_retired_after_the_backup`, `log_lacks_a_majority_whenever_two_members_are_absent`, and
`known_issue_member_that_joined_and_left_after_the_backup_does_not_count`.
