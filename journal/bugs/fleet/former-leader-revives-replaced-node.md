# A former leader's probe gave a replaced acceptor its id back

**Found by** an independent tester of the fleet (a model).

**Symptom.** A paused leader resumed, and an acceptor's superseded process registered again, which superseded its replacement.

**Cause.** A superseded process took any probe for its id as proof that the successor's address leads to it. A former leader probes the old address.

**Fix.** Only a probe for a later incarnation than the process's own counts. This applies to every role.

**Cost.** None.

**Test.** `superseded_acceptor_ignores_the_probes_of_a_former_leader`.
