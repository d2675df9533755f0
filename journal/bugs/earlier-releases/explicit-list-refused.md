# A correct history trigger of deaca46 failed every update after the upgrade

**Found by** an independent tester of clients (a model).

**Cause.** [The search for an outdated `*`](earlier-trigger-star.md) took a table for a copy if its trigger directly followed it in `sqlite_schema`. Ordinary migrations have that order too.

**Fix.** A copy also leaves a gap in the rowids before the table, which is now required.

**Left.** Any dropped object leaves such a gap, so the refusal can still be false. `VACUUM` closes the gaps, so after it a copied table's `*` is never refused.

**Tests.** `an_earlier_releases_explicit_list_can_follow_its_table` and `an_earlier_releases_explicit_list_is_refused_if_its_table_may_be_a_copy` in the suite `sql`.
