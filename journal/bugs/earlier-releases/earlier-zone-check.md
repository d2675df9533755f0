# A check of deaca46 rejected its own rows from before 1970

**Symptom.** With `CHECK ((at AT TIME ZONE 'Europe/Oslo')::time = '00:00')`, a row of 1962 failed with `23514` when it was written again.

**Cause.** [The zone histories](zone-history.md) changed the function's results. Unlike [an index](earlier-zone-index.md), a check had no mark, so deaca46 and 48f26e56 store the same text with different meanings.

**Fix.** New checks are marked. [The migration](../../decisions/sql/legacy-migration.md) lets an unmarked one accept both offsets if a row needs the earlier ones, and otherwise marks it. An import accepts both.

**Rejected.** Accepting both for every unmarked check would silently weaken those of 48f26e56. Accepting only the earlier ones would reject the rows that 48f26e56 has added since.

**Left.** The error remains until the migration has run, so at cluster version 4 and for the table's first statement.

**Test.** `zone_check_accepts_the_earlier_offsets_only_if_a_row_has_them` in the suite `engine`.
