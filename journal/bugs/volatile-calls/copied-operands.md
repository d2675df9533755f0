# Several translations copied a volatile operand

**Found by** an independent tester of queries (a model).

**Symptom.** `day = next_day()` made three calls for a row, and found none. So did `DISTINCT` in `array_agg` and `string_agg`, the keys of windows, and a match under `COLLATE "C"`. `pg_typeof` made no call.

**Cause.** Each form repeats text: as the range of an index, as a sort key, as a filter or in a test.

**Fix.** The parser removes the range and binds the subject of the match. An aggregate and a window compute a volatile key once. `string_agg` and `pg_typeof` have new text for a volatile value. Removing the filter of `string_agg` in the parser failed, because the translator can move the aggregate into a subquery, away from the call that identifies it. Cost: a view or trigger that fdb380dc stored with one of those two fails with `0A000` until it is created again. The argument of `lag` is still evaluated for every row.

**Test.** `call_counts.txt` in the suite `postgres`, and `mistranslations.rs` in the suite `sql`.
