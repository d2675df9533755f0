# Controllers with slow disks elected no leader

**Found by** an independent tester of the fleet (a model).

**Symptom.** With syncs of 1.2 s, one short pause of the leader left the cluster without one for over 25 s, while the term rose every second.

**Cause.** The election timeout was fixed at 250-450 ms. An election needs three syncs in sequence, and each voter started the next one before it had ended.

**Fix.** After writing a vote, a controller starts no campaign for four times that write's duration. From the third undecided vote in a row it also backs off exponentially, which covers a slow disk of another member. Only timers change, and no rule of Raft.

**Wrong guess.** The first test killed the leader, and passed without the fix. Two members often agree by chance; three with a resumed leader rarely do.

**Cost.** A few milliseconds on healthy disks, within the usual timeout. A candidate that dies during a slow election is replaced up to 15 s later.

**Test.** `controllers_with_slow_disks_elect_a_leader`, and `only_slow_or_repeated_elections_delay_a_campaign`.
