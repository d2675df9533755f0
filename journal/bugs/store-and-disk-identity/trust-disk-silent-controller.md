# `trust-disk` waited for the controller that was missing

**Found by** an independent tester of the fixes to node identity (a model).

**Symptom.** The command failed after 120 s whenever a silent controller was first in `TENURE_ADMIN_URL`.

**Cause.** Other changes first find a responsive controller with a read that needs a leader. This one skipped that step.

**Fix.** A `HEAD` request, which needs no leader, selects the controller.

**Cost.** One more request, and 3 s for each silent controller.

**Test.** `a_change_without_a_leader_skips_a_silent_controller` in `src/admin/client.rs`.
