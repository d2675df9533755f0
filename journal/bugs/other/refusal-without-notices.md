# A command's error lacked the controllers' notices

**Found by** one failure of `restarted_controller_waits_for_a_dead_one_until_it_is_trusted` on a loaded machine.

**Symptom.** `tenure node list` said that the controllers have no leader, but not what they wait for.

**Cause.** Inferred from the code, since six more runs passed: a controller waits 300 ms for its peers' notices, and the
command printed only the last of its refusals.

**Fix.** A refusal without notices no longer replaces one that has them.

**Test.** `a_refusal_with_notices_outranks_later_ones_without` in `src/admin/client.rs`.
