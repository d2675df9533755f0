# Running page servers wrote to a store that had been rolled back

**Found by** the developer (a model) of the fix for [copies of the store](store-copies.md).

**Symptom.** After the store's volume returned to a block-level snapshot, uploads, trims and seals went on. Neither the snapshot nor the
original then had all commits.

**Cause.** A running page server recognized another store only by the inode and time of `owner`, which a snapshot keeps.

**Fix.** A page server remembers its latest layers, indexes and tombstones, and looks for them around each index write and before each
trim. If one is gone without a newer index or a tombstone, it drops its state and verifies the store as at a start. That refuses a store
without trimmed or sealed records, and accepts one that has only lost a database. The leader passes each page server's last write to the
others, since one that has been idle since the snapshot misses nothing of its own.

A missing or outdated index triggers the check too. Without that, page servers under load stayed `up`, since no upload got as far as a write.

**Rejected.** A counter in the store doubles the billed writes. Checking only a database's own previous index lets the databases that
were idle since the snapshot upload to it. The first version took a layer for lost when a second process with the same generation had
deleted it as an orphan, which `two_processes_with_one_generation_lose_nothing` caught.

**Two flaws** were found by an independent tester of this fix (a model). A hung request for the last written database blocked every
upload, so each search now has a timeout (`hung_reads_of_the_last_uploaded_database_block_no_other_write`). And the verification
[sampled too few databases](reads-hide-rollback.md).

**Cost.** About five HEAD requests for each upload, and two more round trips to the store in a stop. Two calls a second from each page
server to the leader. Commits wait for none of them.

**Limits.** The last writes are only in memory. If a page server and the leader both die within 0.5 s of a write, nobody looks for that
write until a page server starts. Putting back an older index of the database that was uploaded last is a rollback too.

**Tests.** The three `volume_snapshot_` tests and `loss_of_the_last_uploaded_database_keeps_no_running_page_server_out` in
`tests/recovery/store_copies.rs`, and `crates/page-server/tests/page_server/verification.rs`.
