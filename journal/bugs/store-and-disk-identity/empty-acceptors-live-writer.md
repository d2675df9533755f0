# A surviving writer hid that every acceptor was empty

**Found by** an independent tester of the storage fixes (a model).

**Symptom.** All acceptors started on empty directories while the writer ran. The database did not wait for a disk, and its
next writer served the last stop's state.

**Cause.** The writer announced its term to the empty acceptors. `is_log_lost` compared their position with the seal, term
first. The test of [the earlier fix](empty-acceptors.md) killed the writer first.

**Fix.** The election compares LSNs: the log is lost if no member has a record after the seal and its own `trim_lsn`.

**Test.** `database_waits_for_a_disk_although_its_writer_reaches_the_empty_acceptors` in `tests/recovery`.
