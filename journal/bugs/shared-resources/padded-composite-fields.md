# A short composite literal took gigabytes

- **Found by:** an independent tester of tenant isolation (a model).
- **Symptom:** A cast of 1 KB of text to a type with 500 fields of `char(10000000)` aborted the node.
- **Cause:** All fields were converted before their total was checked. Casts of a row, binary input, `json_populate_record` with its arrays, and assignments in routines did the same.
- **Fix:** `Record::encode_fields` takes the fields one at a time, and checks their total after each. The other two reserve or check each value too.
- **Cost:** None.
- **Test:** `padded_fields_of_a_composite_value` in `crates/engine/tests/engine/memory_growth.rs`.
