# A prepared query kept a column's former scale

**Found by** an independent tester of clients (a model). fdb380dc had it too.

**Symptom.** After `ALTER COLUMN price TYPE numeric(12, 4)`, pgJDBC's prepared `SELECT price` reported the old scale, and rejected or padded its values. PostgreSQL gives `0A000`, at which the driver prepares the query again.

**Cause.** The writer compared the types and names that the client had been told, but not the type modifiers.

**Fix.** From cluster version 6, the gateway's checksum also covers the modifier of each column of a table or view. The writer accepts both checksums, so no message changes.

**Rejected.** Covering expressions. Their modifier can differ between a description and an execution with the described parameter types, and the statement would then always fail.

**Test.** `prepared_query_fails_once_a_column_has_another_type_modifier`.

**Cost.** That error, as in PostgreSQL, also after a `varchar` has been widened.

**Later.** So a column of a `UNION` or of `FULL JOIN ... USING` kept its former modifier too, as an independent tester of the fix (a model) found.
From version 7, the checksum covers expressions if the client has declared the type of every parameter, since the description and the execution then have one plan.

**Inferred types.** An inferred parameter took the modifier of its neighbor, so a description could differ from its execution. The translation now takes
the modifiers from a second one with the inferred types declared, and the checksum covers those statements too (`prepared_union_with_an_inferred_parameter_follows_a_type_modifier`).
