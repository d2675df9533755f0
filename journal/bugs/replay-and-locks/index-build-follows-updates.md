# `CREATE INDEX` lasts as long as repeated updates of its whole table

**Found by** independent testers of the core and of upgrades (models), and confirmed by the [final checker](../../measurements/final-check-of-version-6.md) (a model).

**Symptom.** With 3,500 rows of 3 kB, all updated about every 3 s, a build took 46.6 s and ended only after the load. It postponed a handoff for 44 s. No result was wrong.

**Cause.** Not confirmed. The build should slow such writers down until it has caught up.

**Open.** No fix was tried. It has no test, since it shows only as elapsed time.
