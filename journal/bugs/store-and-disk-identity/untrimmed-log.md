# A log was not trimmed after a page server restarted

**Symptom.** An uploaded log stayed on its acceptors until the next write or stop. A test that waits for a trim timed out twice.

**Cause.** The new process uploaded under the previous generation, whose validation failed. The next generation had no record, so it
published no index and never trimmed. A crash between an upload and its trim has the same effect.

**Fix.** A generation without an index of its own publishes one after the upload interval, even without records.

**Cost.** One PUT for a database that stays awake for a minute without a write. Its stop then needs none, unless it was unloaded.

**Test.** `a_generation_without_records_trims_the_upload_of_its_stale_predecessor`.
