# A failed HTTP query committed rows at cluster version 4

**Found by** an independent tester of upgrades (a model).

**Symptom.** Before `cluster upgrade`, an `INSERT` that ended at `RAISE(FAIL)` gave an error and kept its earlier rows.

**Cause.** The gateway relied on `is_autocommit_atomic`, which version 4 does not encode.

**Fix.** At version 4, a statement that can change rows gets a transaction.

**Cost.** Until the upgrade, such a statement does not share a commit batch with autocommit statements.

**Tests.** `http_write_has_a_transaction_at_version_4`.
