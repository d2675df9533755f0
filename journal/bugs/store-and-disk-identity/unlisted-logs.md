# An acceptor misjudged its own disk

**Found by** independent testers of client histories and of the operator's tools (models).

**Symptom.** An acceptor dropped every log when it started under another `--node-id`, or when the controllers restarted
empty between its check of the catalog and its registration. After a second restart, `trust-disk` was suggested and
accepted for a disk that had started empty.

**Cause.** Absence from the catalog's list counted as deletion. The directory recorded only its cluster, and did so
before it had caught up. The registration's answer was not compared with the catalog that had been checked.

**Fix.** A log is dropped only when the leader confirms a deletion, a seal or a later election. The directory
records its node in `node.id`, and has a file `logs.incomplete` until all of its logs have counted once. A registration
with another catalog is discarded.

**Failed attempt.** `node.id` first had no checksum, so a damaged one kept the acceptor from starting. The fault tests found that.

**Cost.** The log of a database that a restore skipped or missed stays on the disk, with a warning in the node's log.
Before cluster version 4, all unlisted logs stay. The previous release ignores both files.

**Tests.** `acceptor_under_another_id_keeps_its_logs` and `empty_acceptor_is_not_trusted_after_another_restart` in
`tests/recovery/node_identity.rs`, and `crates/acceptor/tests/registration.rs`.
