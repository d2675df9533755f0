# A check of deaca46 rejected its own rows from before 1970

**Symptom.** With `CHECK ((at AT TIME ZONE 'Europe/Oslo')::time = '00:00')`, a row of 1962 failed with `23514` when it was written again.

**Cause.** [The zone histories](zone-history.md) changed the function's results. Unlike [an index](earlier-zone-index.md), a check had no mark, so deaca46 and 48f26e56 store the same text with different meanings.

**Fix.** New checks are marked. [The migration](../../decisions/sql/legacy-migration.md) gives an unmarked one the earlier offsets if a row needs them, and otherwise marks it.

**Rejected.** Giving every unmarked check the earlier offsets, which would break those of 48f26e56 in the same way.

**Left.** The error remains until the migration has run, so at cluster version 4 and for the table's first statement.

**Test.** `zone_check_keeps_the_offsets_under_which_it_accepted_its_rows` in the suite `engine`.
