# A restore from a minority of acceptors reported nothing

**Found by** the reading of the restore by an independent tester (a model).

**Symptom.** With one acceptor left out and a second disk lost, a restore started a log without the omitted acceptor's commits. From a sole survivor that had missed an election, it applied transactions that had got `08007`. Both succeeded without a message.

**Cause.** Both had been declared beyond the fault model, since nothing shows what the other disks had. But the restore does see that they are missing.

**Fix.** It fails, names the databases and truncates nothing while a database has its log on fewer than a majority of complete disks. The operator brings an acceptor back, or accepts the risk with `--trust-disks`. A restore without any surviving log is unchanged.

**Failed attempt.** The first exemption counted any log. A running writer creates logs on empty acceptors, so a restore after a total loss was refused.
A second restore was refused for a database that had never run, since the first one's term on a single acceptor passed for a writer's. Seven existing tests showed that.
One test then still failed now and then, for [a reason that was first guessed wrongly](restore-misjudges-lost-disks.md).

**Cost.** A restore after the loss of two acceptors needs the flag. So does one with an unused branch that is newer than the backup, if two of the backup's acceptors have been removed since. With it, both outcomes remain possible: [no survivor has the evidence](restore-discarded-records.md).

**Test.** `restore_refuses_to_omit_the_only_acceptor_that_has_a_commit` and `restore_refuses_a_sole_survivor_that_may_have_discarded_records`.
