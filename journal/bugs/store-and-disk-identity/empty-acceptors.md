# A log started over beneath its uploads

**Found by** an independent tester of the operator's tools (a model).

**Symptom.** After every acceptor had lost its disk, which exceeds the fault model, a writer served the database as of its
last seal. Page servers then appended the new history to the uploaded one, so that not even a restore could open it.

**Cause.** An election with all votes assumes that one voter has every commit, and nothing compared its result with the
page servers. `has_commit_conflict` also looked only at the newest term, so a returning disk with the lost commits could
join a later term without a conflict.

**Fix.** A vote says whether its disk started empty, and an election waits while all members' did. After a failover, the
page server refuses the startup image if it has a later record. The conflict check covers every term that the acceptor missed.

**Cost.** Such a database now waits for a disk or a restore. The failover of an empty database needs a page server.
Several outdated disks are [not always noticed](outdated-acceptors.md).

**Tests.** `database_whose_acceptors_all_start_empty_waits_until_a_disk_returns` and
`writer_does_not_start_below_what_page_servers_have` in `tests/recovery/node_identity.rs`, and `crates/protocol/tests/term_history.rs`.
