# `json_populate_record` skipped the check of a domain

**Found by** an independent tester of clients (a model), with PostgreSQL's regression tests.

**Symptom.** With a value of a domain over a composite type, it returned a row that violates the domain.

**Cause.** The result had the base type.

**Fix.** The result is cast to the domain. The functions for sets have no place for that cast, and refuse a domain with a check.

**Cost.** That refusal.

**Test.** `tests/postgres/cases/invalid_input.sql`.
