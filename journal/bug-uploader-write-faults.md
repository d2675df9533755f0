# A page server whose writes failed or hung stayed the uploader

**Found by** an independent tester of disk and clock assumptions (a model).

**Symptom.** Its databases got 503 for every branch and stop, although the other page server could write.

**Cause.** The [link to the store](bug-uploader-without-store.md) was judged by reads alone.

**Fix.** After a write that fails or takes 3 s, the page server writes an empty probe, and reports the store as silent until
one succeeds. Judging by the uploads themselves was rejected: on a slow link both page servers would lose their uploads in
turn. So a store that takes empty objects and refuses others still only causes a notice.

**Cost.** Up to one probe a second while writes fail or are slow. It needs cluster version 4.

**Tests.** `page_server_whose_writes_fail_stops_being_the_uploader` and `page_server_whose_writes_hang_stops_being_the_uploader` in `tests/storage`.
