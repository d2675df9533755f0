# Each new uploader restarted the upload interval

**Found by** an independent tester of operations (a model).

**Symptom.** After two rolling restarts of the page servers, a restore lost 136 s of commits instead of at most 60 s.

**Cause.** A record's age counted from its ingest by the current process.

**Fix.** Until a generation has its first index, the age also counts from the record's timestamp.

**Test.** `a_new_uploader_does_not_restart_the_upload_interval` in `tenure-page-server`.
