# A restore misjudged disks that the store had no record of

**Symptoms.** It counted a replaced disk beside an empty acceptor that the backup lacked, and lost commits. And it refused a new cluster with a paused
spare acceptor, in one run of four.

**Causes.** An empty acceptor counted as lost only if it had databases in the backup. And the leader records first disks in the background, so a
backup could precede their records.

**Fix.** Without records, any empty acceptor requires `--trust-disks`. A backup first writes the records, for up to 3 s.

**Without evidence.** The records are gone, the lost acceptor is newer than the backup and takes no part, and no survivor has its database's log. Every
disk and object is then as if that acceptor and that commit had never existed.

**Rejected.** No commit before a first disk is recorded: acceptors could not be `up` before a page server, and none joins the empty catalog of a restore.

**Tests.** `restore_refuses_a_replaced_disk_beside_an_empty_acceptor_that_the_backup_lacks` and `backup_writes_the_disk_records_that_the_store_lacks`.
