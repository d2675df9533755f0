# Clock steps of up to 30 s shortened the retention and grace periods

**Found by** the developer (a model) of the fix for [larger steps](shared-clock-step.md).

**Symptom.** Each such step counted as elapsed time, so repeated ones expired history and deleted objects early.

**Cause.** The catalog saw only the Unix time of each command, where a small step looks like a pause between commands.

**Fix.** Each command also has the leader's monotonic time, and the usage clock follows that. Sending the size of a step once was
rejected, since a failed proposal would lose it.

**Cost.** About 17 bytes in each Raft entry, from cluster version 4. Two processes' monotonic clocks are unrelated, so a change of leader
drops the time since the last command, up to 5 s and the election, from both periods and from billed time.

**Tests.** The two `small_clock_steps_` tests in `crates/controller/tests/planner/clock_steps.rs`.
