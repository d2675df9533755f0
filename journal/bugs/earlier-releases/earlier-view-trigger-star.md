# A trigger of deaca46 with `SELECT new.*` discarded a view's added column

**Found by** an independent tester of the SQL fixes (a model).

**Cause.** [The search for an outdated `*`](earlier-trigger-star.md) needs a sign that the source has gained a column. `CREATE OR REPLACE VIEW` leaves none.

**Fix.** For a view, it suffices that the target's column of that name was added. The statement then fails with `0A000` until the trigger is created again.

**Cost.** An explicit list with that history is refused too.

**Test.** `an_earlier_releases_star_over_a_replaced_view_is_refused` in the suite `sql`.
