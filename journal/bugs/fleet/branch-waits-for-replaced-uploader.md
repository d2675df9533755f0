# A branch waited for an uploader that had been replaced

**Found by** an independent tester of the fleet (a model).

**Symptom.** A branch got 503 after 5 s when its ancestor's uploader was cut off from the acceptors, although the uploads moved after 1 s.

**Cause.** The flush ended early only if that page server was down, and its own timeout used up the time for retries.

**Fix.** The wait also ends when the uploader's generation changes, and the retry goes to the new uploader.

**Cost.** None.

**Test.** `branch_follows_the_uploads_to_another_page_server`.
