# An import dropped the offset of a time that SQLite wrote into an export

**Found by** an independent tester of the operator's tools (a model).

**Symptom.** `10:00+02:00` became 10:00 in a `timestamp` column, and a `date` lost its time of day.

**Cause.** Only legacy columns had the checks for lost information. The others got an ordinary cast.

**Fix.** All date and time columns share those rules. Rounding to a declared precision stays, as in any write.

**Cost.** Such a `date`, or a `time` with an offset, is now refused.

**Test.** `a_written_value_keeps_its_meaning_or_is_refused`.
