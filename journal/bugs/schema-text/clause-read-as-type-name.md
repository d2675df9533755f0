# A column's `COMPRESSION` clause was read as part of its type

**Found by** an independent tester of clients (a model), with PostgreSQL's regression tests.

**Symptom.** `body text COMPRESSION lz4` failed with `42704`. So did `STORAGE`, and `CASCADE` or `RESTRICT` after an attribute's type. fdb380dc accepted the first two, as words of an unknown type's name.

**Cause.** SQLite allows any words in a type's name, so the parser took every word up to a known clause. The refusal of unknown types exposed that.

**Fix.** These four keywords end a type's name in a client's statement. The two clauses are checked and ignored. Stored definitions are parsed as before.

**Cost.** None.

**Test.** `tests/postgres/cases/invalid_input.sql`, and `storage_clause_is_no_part_of_a_type_name` in the suite `engine`.
