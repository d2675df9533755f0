# A restarted node ended the benchmark

**Symptom.** `tenure-bench commit` failed with `ESRCH` if `tenure up` restarted a node during the run.

**Cause.** It read the process ids once, and required each one's CPU clock at the end of the window. So did `interactive` and `fleet idle`.

**Fix.** All three read `cluster.json` and the clocks every 100 ms, and keep the last sample of a process that has exited.

**Test.** `cpu_usage_follows_a_restarted_node`, and the [runs with killed nodes](../../measurements/interfaces-and-faults.md#faults).
