# `ACCESS SHARE` on a view locked nothing

**Found by** an independent tester of the engine (a model).

**Symptom.** `TRUNCATE` of the view's table passed the holder, which then read no rows.

**Cause.** The translator dropped views from that mode's list, from the time when it took no lock at all.

**Fix.** It locks the view and all that the view reads. A view has no tree, so its lock has an id from its name, which a statement that replaces or drops it locks too.

**Test.** `access_share_lock_on_a_view_protects_the_view_and_its_tables`.

**Cost.** None.
