# Values outside variables did not count in routines

- **Found by:** an independent tester of tenant isolation (a model).
- **Symptom:** One `DO` block with many copies of a value of 25 MB aborted the node.
- **Cause:** Only variables and whole rows were reserved. The columns of a row that was being copied, the text and arguments of `EXECUTE`, and both sides of an assignment to a subscript were not. A truncated field of an error kept its capacity.
- **Fix:** Each is reserved as it is built, and a truncated field shrinks.
- **Cost:** None.
- **Test:** `columns_of_a_routines_row`, `arguments_of_execute`, `fields_of_notices_and_caught_errors` and `values_that_a_recursive_call_interrupts` in `crates/engine/tests/engine/memory_growth.rs`.
