# `SET NULL` committed an orphan if a trigger replaced the NULL

**Found by** an independent tester of schema changes (a model).

**Cause.** Like SQLite, the action omitted the check of its own key, since NULL needs no parent. A `BEFORE UPDATE` function can store another value.

**Fix.** The check is always compiled, and skips NULL when it runs. That costs one instruction for each child.

**Test.** `value_that_a_trigger_stores_instead_of_null_needs_a_parent` in the suite `engine`.
