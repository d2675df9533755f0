# An index write that took effect but reported a failure blocked progress

**Found by** an independent tester of storage (a model).

**Symptom.** A branch got 503 "already exists". A store that misreported every write gained indexes without bound, and
no upload finished.

**Cause.** Neither a branch nor an uploader recognized its own index.

**Fix.** Both read it back and sync it. An index without a new layer could be that of a second process with the same
generation, so an uploader adopts it only while no merge runs, and deletes no orphans for it.

**Test.** `uploads_finish_although_every_index_write_reports_a_failure` and
`a_repeated_branch_accepts_the_index_of_its_failed_attempt` in `tenure-page-server`.
