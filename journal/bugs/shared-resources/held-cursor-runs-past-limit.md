# A held cursor's query ran on after its rows had exceeded their limit

**Found by** an independent tester of isolation (a model): `DECLARE ... WITH HOLD` over 2,000,000,000 rows ran until its timeout.

**Cause.** The gateway recorded the error and discarded the remaining rows. **Fix.** It cancels the query, at no cost.

**Test.** `held_cursors_share_one_size_limit` in `tests/drivers/cursors.rs`.
