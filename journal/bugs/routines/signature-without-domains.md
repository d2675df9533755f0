# A routine's signature forgot its domains

**Found by** an independent tester of routines (a model).

**Symptom.** `CREATE OR REPLACE FUNCTION f(amount)` replaced `f(int)`, `DROP FUNCTION f(amount)` dropped it, and calls skipped a check that the domain got later.

**Cause.** The definition stored only the base type.

**Fix.** From cluster version 6 it also stores each domain, and the interpreter checks arguments, assignments and results against its current constraints.
So a domain with constraints is no longer refused there. The catalog shows the domains, and `DROP DOMAIN` sees the routine.

**Rejected.** Real overloads. A variable or a call's result does not carry its domain through the resolver, so calls would silently choose the wrong one.

**Cost.** An overload that differs only in domains gets `0A000`. An earlier routine has the same bytes for `f(amount)` and `f(int)`, so nothing can tell
them apart: both names still find it, and `CREATE OR REPLACE` records its domains.

**Tests.** `crates/engine/tests/engine/signature_domains.rs` and `tests/postgres/cases/signature_domains.sql`.

**Later.** An independent tester of data and upgrades (a model) showed that `f(amount)` still replaced an earlier `f(int)` without an error. A replacement that brings a
domain parameter must now repeat the body, as the upgrade step does; any other gets `0A000`. That also refuses a right migration until the step is done. The reverse, `f(int)` over an earlier `f(amount)`,
looks like every ordinary replacement, so only the step protects against it. The test is `overload_for_a_domain_keeps_a_routine_of_version_5`.
