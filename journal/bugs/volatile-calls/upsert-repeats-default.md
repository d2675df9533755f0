# An upsert computed the default of its key three times

**Found by** an independent tester of schema changes (a model).

**Symptom.** Three new invoices got the numbers 7, 8 and 9 from a counter. A `serial` column skipped values in the same way.

**Cause.** The search for duplicates among the rows had a copy of each omitted default, and read it twice.

**Fix.** If the key reads an omitted column whose default has a side effect, the translator adds that default to the rows, which are computed once. Cost: a trigger that fdb380dc stored with such an upsert fails with `0A000` until it is created again.

**Test.** The tables `keyed` and `numbered` of `call_counts.txt` in the suite `postgres`.
