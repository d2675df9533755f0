# A backup waited for a paused follower

**Found by:** an independent tester of the operator's tools (a model).

**Symptom:** `tenure catalog backup` failed after 120 s, although the leader answered.

**Cause:** After a 421, the client sent the call to the next URL without the read that finds a responsive controller.

**Fix:** That read precedes every attempt.

**Tests:** `backup_reaches_the_leader_past_a_paused_follower` in `tests/recovery`.
