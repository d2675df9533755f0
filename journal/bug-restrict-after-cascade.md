# A cascade removed the row that `ON DELETE RESTRICT` should have protected

**Found by** a review of the manual's documented differences (a model).

**Cause.** SQLite runs a row's foreign key actions from the newest key to the oldest, each with all its consequences.

**Fix.** PostgreSQL runs cascades breadth first. So before a `DELETE`, or a change of a key, a recursive query computes the depth of each action and check,
and fails for a child whose check comes first. It is generated only if the schema allows that order. `NO ACTION`, which SQLite checks at the statement's end, is covered only for keys to the statement's own rows, which need no recursion.
A patch to SQLite checks a row's `RESTRICT` keys before its other actions.

**Failed attempts.**

- Checking only the keys to the statement's own table missed a cascade through the child's other parent.
- One join for each path had to stop at 10 keys, and saw one row of the statement at a time.
- One recursive table for all checks exceeded SQLite's limit on cursors at 300 tables, since each use copies it. Its reads also counted as a trigger's, which locked whole tables.
- Following the cascades for every `NO ACTION` key took 5 to 16 s instead of 0.05 s for a tenant with 8,000 rows in 40 tables, as an independent tester (a model) showed. That was undone,
  since it prevented no orphan. The query also visited a row once for each path, and at every depth if it referenced itself, and it missed a trigger that removes the child indirectly.
- With the check in a trigger's stored text, the trigger failed with `42P01` once the child's table was dropped.

**Rejected.** Comparing all deleted parents and children would fail the common deletion of a tenant whose items restrict its categories, which PostgreSQL allows.
The depth at which SQLite deletes a row is not that of its shortest path, so a hook cannot replace the query.

**Cost.** A write reads the rows that lead to each such `RESTRICT` key once more. A deletion that deaca46 allowed under `NO ACTION` can fail.

**Left.** A write inside a trigger keeps SQLite's order between different parents, and `NO ACTION` below a cascade waits for the statement's end.

**Tests.** `restrictions.rs` and `cases/restrictions.sql` in the suite `postgres` compare with PostgreSQL. `restrictions.rs` in the suite `engine` has the exemptions,
and `key_actions.rs` in the suite `sql` the cost.
