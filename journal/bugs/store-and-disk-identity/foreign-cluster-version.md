# Empty controllers committed a rolling upgrade

**Found by** an independent tester of the operator's tools (a model).

**Symptom.** During a rolling upgrade, the upgraded controllers ran briefly on empty directories. After their disks returned, every node of the
last release stayed `down`, without a notice. In the same state, a restore said that no page server answered.

**Cause.** An empty catalog starts at the newest version, and a version marker raised its receiver's version whatever its cluster. An
acceptor that had refused the empty catalog passed version 4 on to the real controllers, which then refused the older build.

**Fix.** From version 4 on, a marker names its cluster. A node uses only its own cluster's version, and answers in another's only on
that connection. Before it has registered it uses the newest that it has seen, and passes it on under that cluster's id. A restore now
names a page server whose build is too old.

**Rejected.** The handshake has both cluster ids, but a connection outlasts the first registration and a restore, which change them.

**Cost.** Eight bytes for each marker. A restore by upgraded controllers still needs every node upgraded, since it commits the newest version.

**Tests.** `controllers_on_empty_directories_do_not_commit_a_rolling_upgrade` in `tests/recovery/controller_replacement.rs`, and
`version_of_another_cluster_applies_only_to_its_connection` in `crates/rpc/tests/versions.rs`.
