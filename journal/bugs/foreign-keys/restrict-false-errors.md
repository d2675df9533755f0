# `RESTRICT` failed deletions that also remove the child

Superseded by [the foreign key queue](../../decisions/transactions/foreign-key-queue.md).

**Found by** an independent tester of the SQL fixes (a model), with a fuzzer.

**Symptom.** Deleting a whole tree under a `RESTRICT` key failed with `23503`. So did a deletion whose older cascade reaches the child at the depth of the check. PostgreSQL allows both,
and deaca46 allowed some of them.

**Cause.** SQLite checks the key after each row, and PostgreSQL after the statement's rows and the earlier actions. [The early check](restrict-after-cascade.md) also won every tie, since the age of keys was not stored.

**Fix.** The translator names the keys whose children a deletion can remove, and a patch to SQLite leaves those to the early check and to the count of violations at the statement's end.
A new key stores a creation number, and the early check ranks events by their position in its queue.

**Wrong guess.** I expected a key's age never to change. `constraint_modes.sql` showed that PostgreSQL creates a key again when its column's type changes, so Tenure now numbers it again.

**Results.** In 5,000 generated deletions over up to five tables, the false errors against PostgreSQL 15 fell from 195 to 0. One now succeeds that PostgreSQL fails, because the check visits a cascade's rows in another order.

**Failed attempt.** At first the early check also ordered a child's two keys to the statement's own table. That made such deletions up to 4 times slower, and one of 4 million rows failed with `53100`.
SQLite now runs that child's older action before its check instead.

**Cost.** In a test build on a loaded machine, deleting a tenant of 8,000 rows in 40 tables still takes 0.03 to 0.05 s. A tree of 200,000 rows takes 0.4 to 1.2 s,
and 200,000 children under two cascades of equal length 2 to 5 s. Both failed before.

**Left.** The count of an `INITIALLY DEFERRED` key waits for the commit, and a trigger could repair a violation too late, so those keep SQLite's check.
An earlier release stored the same text for both orders of two tables' keys, so no rule can follow PostgreSQL there. The check still wins that tie, and one in an `UPDATE`.

**Tests.** `key_actions.rs` in the suite `sql`. `a_deletion_that_postgres_restricts_fails` in the suite `postgres` now also fails for a false error.
