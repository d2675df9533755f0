# A page server accepted an outdated copy while the acceptors were down

**Found by** an independent tester of the restore fixes (a model).

**Symptom.** After a full stop, a page server joined on an outdated copy 35 s before the acceptors started. Commits ended up split between two copies.

**Cause.** The check used the last seal once a database's acceptors had expired, and only they know its trims.

**Fix.** The check waits for one of them.

**That fix was incomplete,** as a later tester (a model) showed: the first acceptor to start may have missed the trims. From cluster version 4,
[a copy](copy-beside-silent-page-server.md) waits for a majority (`only_a_copy_is_refused_while_two_acceptors_of_one_database_are_down`).

**Rejected.** Joining, and checking again later: other databases would write to the copy meanwhile.

**Cost.** While all acceptors of one awake database were down, no page server joined, which [a later fix](one-log-keeps-page-servers-out.md) ended.

**Test.** `page_server_waits_for_expired_acceptors_to_check_its_store` in `tests/recovery`.
