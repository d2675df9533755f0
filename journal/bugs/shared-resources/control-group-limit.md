# The default memory limit missed a service's control group

**Found by** an independent tester of the deployment's assumptions (a model), from reading. It was not reproduced under systemd.

**Symptom.** Under `MemoryMax=` or in a cgroup v1 container, a node would plan with the machine's memory, and be killed instead of refusing work.

**Cause.** It read only `memory.max` at the root of the hierarchy.

**Fix.** It takes the lowest limit of its own groups and their ancestors, in both versions.

**Test.** `limit_is_the_lowest_of_the_control_group_and_its_ancestors` in `tenure-node`, on a directory of such files.
