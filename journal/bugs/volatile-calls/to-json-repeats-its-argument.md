# `to_json` called its argument twice

**Found by** an independent tester of queries (a model).

**Symptom.** `SELECT row_to_json(create_order())` stored two orders.

**Cause.** The template of `to_json` and `to_jsonb` has the operand twice: once in a test for NULL.

**Fix.** The parser of SQLite recognizes that form, and binds the operand with `tenure_bind` if it is volatile or has a subquery (`repeated_operands.c`). The first plan was a new template. That would not have reached stored defaults and views, and stored text cannot call `tenure_bind`, which earlier builds may have to read. No stored text changes.

**Test.** `call_counts.txt` in the suite `postgres` compares the calls with those of PostgreSQL, for each expression in each clause. `each_overload_evaluates_each_operand_once` does so for each combination of types.
