# Billing by id counted the totals again after a restore in place

**Found by** an independent tester of nodes (a model), by reading.

**Symptom.** A restore in place or an undeletion gave the database a new `id` and kept its totals. Billing by `id`, as documented, then charged them again.

**Cause.** The admin API showed no id that lasts as long as the totals.

**Fix.** A database has `first_id`, which its restores keep, and the manual bills by that.

**Rejected.** Totals that start at 0 with each id would lose the use between the last reading and the restore.

**Cost.** A billing job must change its key.

**Test.** The test of what a restore keeps, in `tests/recovery/restore_in_place.rs`.
