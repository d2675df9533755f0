# A routine ignored the scale or length of a domain

**Found by** an independent tester of routines (a model).

**Symptom.** A function that returned a domain over `numeric(10, 2)` stored 33.3333333333333333, and six characters passed a parameter of a domain over `varchar(3)`.

**Cause.** A signature drops the modifiers that are written in it. That happened after a domain had been replaced by its base type, so its modifier was dropped too.

**Fix.** A domain's modifier stays in the stored type. `CREATE OR REPLACE` compares results without modifiers, so that it can repair a routine of an earlier release.

**Cost.** A routine that an earlier release stored has no trace of its domains, and must be created again.

**Test.** `tests/postgres/cases/domain_routines.sql`.
