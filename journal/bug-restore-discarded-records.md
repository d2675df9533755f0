# A restore appended records that were never committed

**Found by:** an independent tester of the operator's tools (a model).

**Symptom:** The only surviving acceptor had been down while a later term replaced its tail. The restore appended that
tail to the uploaded history, and the database failed its checksums.

**Cause:** The restore compared only LSNs, since an index has no term.

**Fix:** The acceptor reports the time of its record at the index's end, which must equal the uploaded one. If it
differs, an uncommitted tail is dropped, and a committed one counts as two histories. A log that passes the backup's
seal in an earlier term is dropped too.

**Rejected:** A term in the index: it changes the feed and the index format, and does not help for existing objects.

**Cost and limits:** One call for each log that overlaps its index. If the later term committed nothing and the backup
has no seal, nothing shows that the tail was discarded, and its transactions take effect.

**Tests:** `restore_ignores_the_discarded_records_of_the_only_surviving_acceptor` in `tests/recovery`, and
`records_beyond_the_seal_of_a_later_term_are_ignored`.
