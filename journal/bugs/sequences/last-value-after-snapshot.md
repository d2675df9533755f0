# A dump's sequence was below its rows

**Found by** an independent tester of the engine's fixes (a model).

**Symptom.** If `TRUNCATE ... RESTART IDENTITY` or a replacement of the table committed during `pg_dump`, the dump had the new counter's value beside the old rows. This was a regression of the fix for `last_value`.

**Cause.** `last_value` came from the writer's current counter with the table's name.

**Fix.** If any counter has been dropped or restarted since the snapshot, it comes from the snapshot's mark.

**Test.** `last_value_is_not_below_the_ids_of_its_snapshot`.

**Cost.** Such a snapshot shows a value up to 32 above its last id, and not the later ones.
