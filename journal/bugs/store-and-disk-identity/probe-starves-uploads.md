# On a slow link, one S3 outage stopped large uploads for good

**Found by** an independent tester of the operator's tools (a model), as a regression of [the sized probe](uploader-write-faults.md).

**Symptom.** At 6 Mbit/s, a 14 MiB layer and its probe each timed out and started over, for as long as the page server ran.

**Cause.** The probe bypassed the upload window, and was repeated until it succeeded. With two page servers, the replaced uploader also
kept repeating its layer, since only a successful upload led to the validation of its generation.

**Fix.** The probe queues in the window, and passes if it is not refused within 10 s. A failed upload validates its generation.

**Cost.** A store that only hangs on large writes causes just a notice. Two page servers on one slow link can still compete for the three
minutes in which the S3 client repeats a request.

**Tests.** `sized_probe_waits_for_an_upload_and_passes_on_a_slow_link` and `a_replaced_uploader_stops_repeating_a_failed_write` in
`tenure-page-server`.
