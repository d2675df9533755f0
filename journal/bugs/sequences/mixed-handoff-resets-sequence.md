# A handoff to or from 48f26e56 moved a sequence back

**Found by** an independent tester of upgrades (a model).

**Symptom.** A temp table repeated its rolled-back ids and lost a `setval`. A rolled-back `setval` that lowered an ordinary sequence was undone.

**Cause.** The conversion of that release's transfer format ignored its temp floors and its assignments.

**Fix.** Both directions convert them.

**Test.** `handoff_keeps_the_rolled_back_ids_of_a_temp_table`.

**Cost.** None. An assignment that is still unused at a second handoff becomes a plain floor.
