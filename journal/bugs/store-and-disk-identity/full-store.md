# A full store was not freed

**Found by** an independent tester of storage (a model).

**Symptom.** A shorter retention period freed nothing while the database was `stopping`, or while 200 other databases
tried to upload.

**Cause.** A stopped writer has no engine, and so reported no oldest snapshot. Each collection released 128 KiB of the
reserve, less than a large index, and other uploads took it.

**Fix.** A stopped writer reports its commit position. A collection releases what its write needs just before it, and
every other write must first refill the reserve.

**Test.** `stopped_writer_permits_a_collection_without_its_engine` in `tenure-consensus`, and
`only_the_writes_that_free_space_go_ahead_of_the_reserve` in `tenure-page-server`.
