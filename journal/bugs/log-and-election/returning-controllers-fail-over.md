# Returning controllers failed healthy writers over

**Found by** an independent tester of the fleet (a model).

**Symptom.** After 7 s without the controllers, the links to one compute node returned 0.3 s after the others. Its writers failed over, and sessions lost their temp tables.

**Cause.** All compute nodes were down, and the first to be up again got the writers of the others.

**Fix.** After such a silence, compute nodes become `up` together, or after 3 s.

**Cost.** If a compute node stays silent then, wakes and failovers begin 3 s later.

**Test.** `compute_nodes_return_together_after_a_silence_of_all_nodes`.
