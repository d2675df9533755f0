# A restore ignored that the store had lost its disk records

**Found by** the reading of the restore by an independent tester (a model).

**Symptom.** The store's `acceptors/` and an acceptor that the backup lacked were lost, and another returned on a replaced disk. The restore lost commits without an error.

**Cause.** Missing records mattered only if an acceptor was visibly lost. [The earlier fix](unrecorded-disks.md) concluded that this case leaves no evidence. It does: the backup has a record that the store lacks.

**Fix.** Such a restore needs `--trust-disks`, even if every known acceptor takes part.

**Cost.** The flag is also needed where the records alone were lost. A backup from before cluster version 4 has no record, and so no evidence.

**Test.** `restore_with_every_acceptor_reports_lost_records_and_survives_a_replaced_disk`.
