# Uploads waited for up to 8 s after a full store could be freed

**Found by** CI, where `run_that_has_filled_the_store_is_deleted_once_it_is_discarded` failed once. With 30 copies at a time on one core, it failed in 44 of 90 runs.

**Symptom.** A `Flush` timed out after 5 s with the store's error, although a record had discarded the run that filled the store.

**Cause.** The retry delay had grown to 2-4 s. The discarding record did not end it, and only an idle uploader reset it. If the next upload overtook the deletion of the run's layers, it failed and waited as long again.

Reading that code showed a second fault. An upload that wrote one layer and failed at the next forgot the first. Each retry left another copy, and only a publication deletes such orphans, so they could keep the store full for good.

**Fix.** Each published index resets the delay, and the discard of a run ends it. A failed upload keeps its finished layers in its draft. The test then passed in 90 of 90 such runs.

**Cost.** None.

**Test.** `earlier_failures_delay_neither_the_discard_of_a_run_nor_the_next_upload` holds the deletion back to force that order. `failed_upload_of_a_run_keeps_the_layer_before_it` has the second fault.
