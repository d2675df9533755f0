# A quiet database's commit was not uploaded

**Found by** an independent tester of storage (a model).

**Symptom.** After one failed poll of the uploader, a commit was still missing from the store ten upload intervals
later, and a restore lost it.

**Cause.** The uploader had unloaded the idle database, and only a request loads it. The writer stopped polling once
either page server had the commit.

**Fix.** The writer polls the uploader until that process itself reports the commit, and again after any change of its
configuration.

**Test.** `a_quiet_commit_is_uploaded_although_the_first_polls_are_lost` in the suite `storage`.

That test takes a trim as proof of an upload, and at first timed out in a few of 200 runs. Its wake raced with the restart of the page servers, so
a new process got its predecessor's generation. It uploaded the commit, and rightly did not trim. The next generation trims only after its own first
upload. The test now waits for the registrations before it creates the database.
