# A page server whose writes failed or hung stayed the uploader

**Found by** an independent tester of disk and clock assumptions (a model).

**Symptom.** Its databases got 503 for every branch and stop, although the other page server could write.

**Cause.** The [link to the store](uploader-without-store.md) was judged by reads alone.

**Fix.** After a write that fails or takes 3 s, the page server writes an empty probe, and reports the store as silent until
one succeeds. Judging by the uploads themselves was rejected: on a slow link both page servers would lose their uploads in
turn.

That first fix missed an S3 server or proxy that refuses by size. So a failed write to S3 is also followed by a probe of its size, of
which only a failure counts. A directory gets none, since in a full one it would take the space that a collection needs.

The second fix missed a policy by path. So that probe now has the failed write's path and the suffix `.tmp`, also in a directory that
denies permission. If the store refuses one database's path to both page servers, both count as cut off from it until the repair, and
the other databases' uploads stay where they are by then. Moving only that database was rejected: each move back would orphan a layer.

**Cost.** Up to one probe a second while writes fail or are slow, with at most 2 MiB/s. It needs cluster version 4. A crash can leave a probe behind.

**Tests.** `page_server_whose_writes_fail_stops_being_the_uploader`, `page_server_whose_writes_hang_stops_being_the_uploader`,
`page_server_that_can_write_only_empty_objects_stops_being_the_uploader` and
`page_server_that_can_write_only_probes_stops_being_the_uploader` in `tests/storage`.

**Failed attempt.** A first probe of 12 KiB instead of an empty one detected the hanging writes. But in a run under load a healthy page server
then reported the store as cut, and the faulty one stayed the uploader. The larger probe is the suspected cause, so it was undone.

**Second attempt.** That probe had the empty one's limit of 3 s, so a stall of a busy server counted as a fault. The probe of 12 KiB now follows
the empty one, and is a fault only after 7 s: 10 s after the write that caused it began. A path on which only still larger writes hang cannot be
told from a slow one. Test: `page_server_whose_nonempty_writes_hang_stops_being_the_uploader`.
