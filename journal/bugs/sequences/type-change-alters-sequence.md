# A column's type change broke its sequence and the other defaults that use it

**Found by** the developer, with generated schema changes that were compared with PostgreSQL.

**Symptom.** After `ALTER COLUMN ... TYPE bigint` of a `serial` column, another table's default missed every later `ALTER SEQUENCE`, and failed or gave other values. So did a default that
the same `ALTER TABLE` added. After `TYPE text`, `pg_dump` failed with "unrecognized sequence type". A narrower type lowered a `serial` sequence's maximum, and an identity kept bounds that its type could not hold.

**Cause.** A sequence without `AS` takes its type from its column. Each default has a copy of the options, which was replaced by its exact former text, and that was computed with the new type.

**Fix.** A copy is found by its counter's name, which also reaches those that fdb380dc has left outdated. An identity's type change is an `ALTER SEQUENCE ... AS`. Any other sequence keeps its type
unless the new one is wider. One that fdb380dc has left on another kind of column counts as `bigint`.

**Rejected.** PostgreSQL's rule that a `serial` sequence stays `integer` under a `bigint` column: it would exhaust keys that applications have widened for that very reason.

**Test.** `tests/postgres/cases/compound_changes.sql`.
