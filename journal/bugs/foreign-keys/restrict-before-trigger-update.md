# `RESTRICT` failed a deletion whose trigger moves the child

Superseded by [the foreign key queue](../../decisions/transactions/foreign-key-queue.md).

**Found by** an independent tester of the SQL fixes (a model).

**Cause.** [The early check](restrict-after-cascade.md) exempts the tables that a trigger can change, but followed only the actions of its deletions, and not `ON UPDATE CASCADE`.

**Fix.** It also follows those of each column that the trigger may assign.

**Test.** `a_trigger_can_move_a_child_through_an_update_action` in the suite `sql`.
