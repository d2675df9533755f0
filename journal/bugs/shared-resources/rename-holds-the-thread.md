# A rename under a large view held its writer's thread

**Found by** `column_with_many_references_is_renamed`, which failed once on a host with a load average of 110.

**Symptom.** The neighbour's transaction got `40001`, after several seconds without an answer from the compute shard.

**Cause.** Only a long statement was translated on a background thread. `ALTER TABLE ... RENAME` is short, but parses and resolves each dependent view about a dozen times. A profile showed 7 of its 9 s of CPU in the
translator, in steps that cannot yield, so a busy host stretched one step past the connection's timeout.

**Fix.** `ALTER` is translated on the background thread while the database has a view of 64 KiB or more. At a load average of about 90, the neighbour's longest wait fell from 3.8 s to 0.07 s, in one run each.

**Cost.** One scan of `sqlite_schema` for each `ALTER`.

**Test.** `column_with_many_references_is_renamed`.
