# The choice among overloads took a domain for its base type

**Found by** an independent tester of SQL (a model).

**Symptom.** `lower(email)` was never called, although its argument had that domain. With `f(positive)` and `f(float8)`, `f(2)` called the first, and PostgreSQL the second.

**Cause.** A candidate had only its base types.

**Fix.** A candidate whose domains the arguments have wins. Otherwise a domain is neither an exact match nor a preferred type.

**Cost.** None. Stored definitions keep their routines.

**Test.** `tests/postgres/cases/signature_domains.sql`.

**Regression in 92af5969.** A tester (a model) compared 452 calls: 96 became right, and 8 wrong. An argument loses its domain in `EXECUTE ... USING`, in a record from `OUT` parameters and
as an element of some computed arrays, and now prefers `f(float8)`. The fix stays, since the former choice was wrong more often. No repair was tried.
`parameter_of_dynamic_sql_chooses_an_overload_by_its_domain` shows it.

**Closed after 92af5969.** `USING` passes the domain on. A record's field, and a value in a statement with an array of a domain, need a cast if an overload takes a domain of their type.
Test: the last case of `tests/postgres/cases/signature_domains.sql`.
