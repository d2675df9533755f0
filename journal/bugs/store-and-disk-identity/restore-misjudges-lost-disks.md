# The restore's check for a majority refused intact disks and accepted empty ones

**Found by** an independent tester of the operator's tools (a model), and by a test that failed now and then.

**Symptom.** [The check](restore-from-minority.md) refused a restore with three intact acceptors if a branch had had no connection and one acceptor had restarted. It also refused one that closely followed another. With six acceptors, it accepted a database whose three had all started empty, and lost its commits.

**Cause.** It took a branch's first seal for a writer's log. And it judged a disk only by whether that had caught up. An acceptor without logs has to catch up again when it joins a restored cluster, although its disk is the same.

**Wrong guess.** The intermittent failure was first put down to a cluster that had just started, and the check stopped counting empty disks. That made the third symptom, and left the failure possible: its stack shows the second restore of the test.

**Fix.** A disk is lost if it is absent, or has not caught up and has another id than the backup records. A log on a minority is evidence only if it holds records.

**Failed attempt.** For a database that the backup lacks, the first version counted the lost disks of the whole cluster. Another tester showed that this refused a restore after the loss of one zone with two acceptors. One zone of three now counts as a minority.

**Later.** `repeated_restore_does_not_append_the_log_of_a_copy_to_the_original` failed once on two cores. The catalog was lost 0.2 s after a restore onto new disks. One disk had taken commits without having caught up,
and only the backup's record was compared with its id. Another was not recorded yet, so two counted as lost. [The store's newer record](restore-counts-former-member.md) now decides, and a commit needs two recorded disks.

**Test.** `restore_accepts_a_newer_branch_after_the_loss_of_one_zone`, `restore_accepts_an_unstarted_branch_after_a_restart_of_one_acceptor`, `restore_counts_an_original_disk_that_has_not_caught_up` and `restore_refuses_a_database_whose_acceptors_have_all_started_empty`.

**Cost.** None.
