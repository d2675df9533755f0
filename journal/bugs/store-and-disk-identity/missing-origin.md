# A controller without its file `origin` never rejoined

**Symptom.** It stayed `down`, and reported that the disks have different catalogs.

**Cause.** A missing file meant a log from before cluster version 4. A missing `log` also passed, so a sole controller started empty.

**Fix.** `origin` is always written before the log, whose header then has a flag that earlier releases ignore. A directory that lacks either file
is corrupt, and is set aside. Acceptors and page servers needed no change.

**Rejected.** Discarding every log without an origin when the majority has one: controllers that started on empty mount points would displace the only copy.

**Tests.** `each_role_rejoins_without_any_one_of_its_files` and `directory_with_a_missing_file_is_quarantined_and_refilled`.
