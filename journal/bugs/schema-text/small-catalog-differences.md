# Some answers of the catalog differed

**Found by** an independent tester of clients (a model), with PostgreSQL's regression tests.

**Symptom.** An index's repeated column kept its name in `pg_attribute`, a domain's `DEFAULT NULL` showed as a default, and `has_column_privilege` was true for any negative column number. `UNLOGGED` and `NO INHERIT` were not shown or dumped, and a type `_name` shared its name with the array type of `name`.

**Cause.** These rules of PostgreSQL were missing.

**Fix.** They are implemented. The markers of a table, a sequence and a check keep the two clauses, which still change no result.

**Cost.** None. An object of an earlier release lacks the clauses.

**Open in 92af5969.** A `tid` accepts a block number beyond 32 bits, since a `ctid` has its rowid there: `tid_refuses_a_block_number_of_over_32_bits`.

**Test.** The last three cases of `tests/postgres/cases/catalog.sql`, and `tests/postgres/cases/invalid_input.sql`.

**Closed after 92af5969.** A block number has 32 bits: `tid_has_a_block_number_of_32_bits`.
