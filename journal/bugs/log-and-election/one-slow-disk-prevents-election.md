# One slow controller disk left the cluster without a leader

**Found by** an independent tester of the operator's tools (a model).

**Symptom.** A follower's syncs took 2.2 s, and the leader died. The other two never elected one.

**Cause.** A vote or append had 2 s, so the candidate never got the answer. With a leader, each commit would then have outlasted the 1 s of a request and the caller's 1.5 s, so no node could register.

**Fix.** Raft's calls have 15 s. A request, and the leader's belief in its quorum, last three times the shorter of the last two commits, up to 5 s. A caller pings the controller
after 1.1 s, and keeps waiting if it answers. Only timers change.

**Cost.** A call to a paused controller ends after the 5 s of a silent connection instead of 2 s, which can delay the first append to its replacement. No election waits for that. After slow commits, a leader notices up to 5 s late that it is cut off.

**Test.** `controller_with_a_slow_disk_completes_a_majority`.
