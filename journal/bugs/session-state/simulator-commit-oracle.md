# The simulator reported a collection past the commit position

**Found by** a run of seeds 0-99,999.

**Symptom.** Seed 17437 of deaca46 failed with "database 13 is collected to LSN 25, past its commit at 24".

**Cause.** The oracle was wrong. Two acceptors had synced LSN 25 and acknowledged it, at 2.803 s and 4.663 s. A healed
partition delivered the second acknowledgement and `GetOldestSnapshot` in one instant, and the oracle learned of commits
only in the writer's next turn.

**Fix.** The simulated writer reports its commits before it answers. The check is unchanged, and the report runs the
`durability` and `agreement` checks on the record.

**Test.** With only this change, the seed still answers LSN 25 at 4.663 s, and passes. Later protocol changes alter the
seed.
