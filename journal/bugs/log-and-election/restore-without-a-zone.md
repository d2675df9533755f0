# A restore without one zone left open logs in `starting`

**Symptom.** Each database with commits that were not uploaded waited for the lost zone's acceptors.

**Cause.** P8 gives each log a member in that zone, and the first election after a fence needs every member's vote.

**Fix.** The log is restored in a joint membership, from the two survivors to all three. Commits need both survivors, so P8 holds.
Wrong guess: that the change would then complete on a majority. It waits for the joiner, so the planner must be able to replace that.

**Tests.** `tests/recovery/lost_zones.rs`.
