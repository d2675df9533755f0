# A cluster waited after a failed restore without saying why

**Found by** a model, while fixing restores.

**Symptom.** `tenure up` without `--restore` reported only that the acceptors were not up.

**Cause.** A failed restore leaves the catalog closed, and no notice said what to do.

**Fix.** Each acceptor's first notice, which `tenure up` prints, says to repeat the restore.

**Test.** The two `repeated_restore_` tests in `tests/recovery/failed_restores.rs`.
