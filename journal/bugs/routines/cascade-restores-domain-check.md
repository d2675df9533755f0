# `CASCADE` put a dropped check of a domain back

**Found by** an independent tester of the fixes (a model).

**Symptom.** After one statement dropped the function of a domain's check and then that of its column's default, every insert failed with `42883`.

**Cause.** The column got its domain's default by a new copy of the stored domain, which still had the check.

**Fix.** The column keeps its edited checks.

**Cost.** None.

**Test.** The last case of `tests/postgres/cases/domain_routines.sql`.
