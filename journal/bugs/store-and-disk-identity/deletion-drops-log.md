# An undeletion lacked acknowledged commits

**Found by** an independent tester of the operator's tools (a model).

**Symptom.** A database lost its writer while two acceptors were down, and was deleted. After their return, the undeletion succeeded without any commit since the last layer.

**Cause.** A database that had been starting or stopping for 10 s was deleted without a seal, whatever delayed it. That was meant for damaged objects.

**Fix.** Only a database whose index is missing, unreadable or outdated is deleted without a seal. The deletion asks the function with which an undeletion refuses such a database. Any other must stop first, or the call gets 503.

**Rejected.** Reading the bundles in an undeletion. That restores the uploaded commits, but still drops those that only the acceptors had.

**Regression.** An independent tester of the fixes (a model) showed that a database whose three acceptor disks were lost could then never be deleted. It now can, once every acceptor has answered without a record beyond the index: `database_whose_acceptors_have_all_lost_its_log_can_be_deleted`.

**Cost.** An awake database cannot be deleted while it lacks a majority of acceptors or a compute node, or while the store refuses its last upload.

**Test.** `deletion_waits_for_the_commits_that_only_acceptors_have`.
