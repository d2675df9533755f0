# A cascade removed the row that `ON DELETE RESTRICT` should have protected

Superseded by [the foreign key queue](../../decisions/transactions/foreign-key-queue.md).

**Found by** a review of the manual's documented differences (a model).

**Cause.** SQLite runs a row's foreign key actions from the newest key to the oldest, each with all its consequences.

**Fix.** PostgreSQL runs cascades breadth first. So before a `DELETE`, or a change of a key, a recursive query computes the depth of each action and check,
and fails for a child whose check comes first. It is generated only if the schema allows that order.
A patch to SQLite checks a row's `RESTRICT` keys before its other actions.

**Failed attempts.**

- Checking only the keys to the statement's own table missed a cascade through the child's other parent.
- One join for each path had to stop at 10 keys, and saw one row of the statement at a time.
- One recursive table for all checks exceeded SQLite's limit on cursors at 300 tables, since each use copies it. Its reads also counted as a trigger's, which locked whole tables.
- Following the cascades for every `NO ACTION` key took 5 to 16 s instead of 0.05 s for a tenant with 8,000 rows in 40 tables, as an independent tester (a model) showed. A thread of 200,000 rows failed with `53100`. That was undone,
  since it prevented no orphan. The query also visited a row once for each path, and at every depth if it was on a cycle, and it missed a trigger that removes the child indirectly.
- Checking `NO ACTION` only for the statement's own rows was cheap. It was undone too, since it failed consistent deletions that deaca46 allows under the default action.
- Without `unlikely`, the traversal scanned a table for each row after `ANALYZE` had found its key column all NULL.
- With the check in a trigger's stored text, the trigger failed with `42P01` once the child's table was dropped.
- A patch that ran the actions of all tables from the oldest key to the newest was meant to serve triggers. In 5,000 generated deletions inside a trigger, it allowed 9 that PostgreSQL fails, against 6 without it,
  since the order was still depth first. It also raised [the differences on shared columns](action-order.md) from 139 to 375, and was undone.

**Rejected.** Comparing all deleted parents and children would fail the common deletion of a tenant whose items restrict its categories, which PostgreSQL allows.
The depth at which SQLite deletes a row is not that of its shortest path, so a hook cannot replace the query.

**Cost.** One traversal first shows whether any `RESTRICT` key has a child, and each key then needs another. With 39 such keys and no child, deleting a tenant of 8,000 rows
took 0.7 s in a test build, against 0.03 s without them. With children under many such keys, a tester measured 2.7 to 4.9 s.

**Left.** `UPDATE OR ...`, which may skip a row, and a write inside a trigger keep SQLite's order between different parents, and `NO ACTION` waits for the statement's end.
[Its false errors](restrict-false-errors.md) have their own entry.

**Tests.** `restrictions.rs` and `cases/restrictions.sql` in the suite `postgres` compare with PostgreSQL. `restrictions.rs` in the suite `engine` has the exemptions,
and `key_actions.rs` in the suite `sql` the cost.
