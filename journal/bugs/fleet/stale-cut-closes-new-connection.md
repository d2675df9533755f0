# A gateway that was replaced just after a cut had healed failed its transactions

**Found by** an independent tester of the fleet (a model).

**Symptom.** `node replace` within about 0.1 s of the heal gave `40001` or `08007` to the transactions that had moved.

**Cause.** The new process has no link plan until its first probe, so it connected directly, which worked again. That probe still named the link as cut. The process took the step from no plan to that plan for a new cut,
and closed the connection.

**Fix.** A connection is closed only for a cut that follows a plan without it. A verdict needs the process's own report, so one in its first plan is always about its predecessor. This also covers a restart.

**Rejected.** Passing the plan to the successor would cover neither a restart nor a predecessor of an earlier release.

**Cost.** None.

**Test.** `connection_from_before_the_first_plan_outlasts_the_cut_in_that_plan`. The tester's script had errors in 8 of 10 replacements before, on a busy host, and in none of 10 afterwards, on a quiet one.
