# A restore appended records that were never committed

**Found by:** an independent tester of the operator's tools (a model).

**Symptom:** The only surviving acceptor had been down while a later term replaced its tail. The restore appended that
tail to the uploaded history, and the database failed its checksums.

**Cause:** The restore compared only LSNs, since an index has no term.

**Fix:** The acceptor reports the time of its record at the index's end, which must equal the uploaded one. If it
differs, an uncommitted tail is dropped, and a committed one counts as two histories. A log that passes the backup's
seal in an earlier term is dropped too. Neither shows a later term that committed nothing. So after a failover or a
renewed term, the leader writes the term and the head LSN to `terms/<id>`, which counts like a seal once that LSN is uploaded. The first
version did so only while an acceptor was down, and a tester (a model) showed that it missed a cut link and a restarted leader.

That left up to a minute, until the upload. Now `terms/<id>` has the log's whole term history, which the leader writes within
about 250 ms of the election. The restore finds where a survivor leaves that history, and truncates it there, so it keeps the commits
before that point. It truncates only after its checks, since a restore onto the wrong copy of a store must destroy nothing.

**Rejected:** A term in the index: it changes the feed and the index format, and does not help for existing objects.

**Cost and limits:** One call for each log that overlaps its index. One PUT and a call to each acceptor for such an election.

**Without evidence:** If the new term has committed a transaction, [a page server shows it](ingested-commits.md). Otherwise the other acceptors can be lost before that record, and a new leader repeats only the records of awake databases that lost a writer. The
survivor and the store then look as they would had the tail been committed, so it takes effect. Closing that needs a
PUT before each failover serves, which would stop failovers while the store is down.

**Failed attempt:** The restore truncated a sole survivor's log at its own commit LSN. That dropped the discarded records in
a test without that record. But an acceptor learns of a commit only with a later message, and journals that only with a later entry, so
`replaced_disk_is_restorable_once_its_replacement_is_lost` lost the last of its ten acknowledged rows. That needs no failover at all, so it was undone.

**Tests:** `restore_ignores_the_discarded_records_of_the_only_surviving_acceptor` and
`restore_ignores_discarded_records_before_the_next_upload` in `tests/recovery`, and
`records_beyond_the_seal_of_a_later_term_are_ignored`.
