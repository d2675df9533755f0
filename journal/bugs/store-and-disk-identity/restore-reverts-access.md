# A restore reinstated passwords, and recovered the wrong database of a name

**Found by:** an independent tester of the operator's tools (a model).

**Symptom:** After a restore, a replaced password worked, a suspension had ended and a cancelled drain went on. The
documented recovery of a deleted database returned an earlier one of that name.

**Cause:** Passwords, suspensions, drains and names came only from the backup.

**Fix:** Each change of a password or suspension, and each deletion, writes an access record to the store. A cleanup in
the catalog repeats it until a page server has answered. The restore applies the records, gives a reused name to its
last holder, and restores no drain.

**Rejected:** Answering 503 until the record exists: a leaked password could not be replaced during an outage of the
store.

**Cost and limits:** One PUT and one LIST for each such change, and a wait of up to 3 s. The store holds password
verifiers. It needs cluster version 4.

**Tests:** `tests/recovery/access_records.rs`, and `restore_takes_neither_a_size_nor_a_drain_from_the_backup`.
