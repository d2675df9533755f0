# A restore applied discarded records that a page server could disprove

**Symptom.** The only surviving acceptor had missed an election, and the store had no record of it. Its discarded transactions took effect.

**Cause.** Page servers dropped their memory when the restore took the store, and with it the commits that had replaced those records.

**Fix.** They keep those commits' times until the restore has ended. For a log that only a minority has, the restore drops each uncommitted record whose
time differs. If the new term has committed nothing, [nothing has the evidence](restore-discarded-records.md).

**Test.** `restore_ignores_the_discarded_records_that_only_a_page_server_disproves`.
