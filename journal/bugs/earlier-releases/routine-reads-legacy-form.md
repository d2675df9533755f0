# Routines compared a legacy column's text instead of its value

**Found by** an independent tester of upgrades (a model).

**Symptom.** A loop took `2024-01-02T08:00:00.000Z` for later than noon, and deleted the row. A write inside `WITH` did not archive it.

**Cause.** A statement's own results were left unconverted, because the encoder for clients accepts every form. Routines and common tables use no encoder.

**Fix.** Their statements convert the results.

**Test.** `every_reader_gets_the_value_of_another_form`.

**Cost.** A check of the form for each legacy value that a routine reads.
