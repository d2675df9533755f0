# The choice among overloads took a domain for its base type

**Found by** an independent tester of SQL (a model).

**Symptom.** `lower(email)` was never called, although its argument had that domain. With `f(positive)` and `f(float8)`, `f(2)` called the first, and PostgreSQL the second.

**Cause.** A candidate had only its base types.

**Fix.** A candidate whose domains the arguments have wins. Otherwise a domain is neither an exact match nor a preferred type.

**Cost.** None. Stored definitions keep their routines.

**Test.** `tests/postgres/cases/signature_domains.sql`.
