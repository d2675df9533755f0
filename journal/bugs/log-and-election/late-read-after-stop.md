# A collection after a stop ignored a former writer's read

**Found by** the simulator, in 2 of 12,000 seeds.

**Symptom.** "database 16 was read at LSN 2, and collected to 95". The database had no lease left, so no client waited
for that read.

**Cause.** For a sealed log, the search for the oldest snapshot returned the seal without asking the retiring writers.

**Fix.** It asks them in every state.

**Test.** The simulator's check `snapshot`.
